//! A [`WriteCommand`]'s bytes in the log. Its action lies in several fields there, and a set of them that makes none is malformed.

use super::{Action, BriefKey, EditCommand, Effect, MirrorCommand, Put, Searched, WriteCommand};
use crate::{BatchCommand, BatchPhase, StageCommand};
use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use oncekv_types::{Condition, Keep, Key, ReceiptOptions, VersionId, format};
use std::borrow::Cow::{self, Borrowed};

#[derive(Encode, Decode, CborLen)]
struct Record<'a> {
    #[n(0)]
    key: Cow<'a, Key>,
    #[cbor(n(1), decode_with = "format::strict")]
    put: Option<Cow<'a, Put>>,
    #[n(2)]
    condition: Cow<'a, Condition>,
    #[n(3)]
    idempotency_key: Option<Cow<'a, str>>,
    #[cbor(n(4), decode_with = "format::strict")]
    edit: Option<Cow<'a, EditCommand>>,
    /// Format 4.
    #[n(5)]
    digest: Option<u64>,
    /// Format 5, as are the fields up to `searched`.
    #[n(6)]
    options: Option<Cow<'a, Box<ReceiptOptions>>>,
    /// It has neither a put nor an edit, and yet deletes nothing.
    #[cbor(n(7), default, skip_if = "std::ops::Not::not")]
    changes_nothing: bool,
    #[cbor(n(8), decode_with = "format::strict")]
    brief: Option<Cow<'a, BriefKey>>,
    #[cbor(n(9), decode_with = "format::strict")]
    batch: Option<Cow<'a, Box<BatchCommand>>>,
    #[n(10)]
    keep: Option<Cow<'a, Box<Keep>>>,
    #[cbor(n(11), decode_with = "format::strict")]
    erases: Option<VersionId>,
    #[n(12)]
    mirror: Option<Cow<'a, Box<MirrorCommand>>>,
    #[n(13)]
    searched: Option<Cow<'a, Box<Searched>>>,
    /// Format 6.
    #[n(14)]
    lender: Option<Cow<'a, Key>>,
    /// Format 7.
    #[cbor(n(15), decode_with = "format::strict")]
    row: Option<Cow<'a, Box<StageCommand>>>,
}

impl<'a> Record<'a> {
    fn of(write: &'a WriteCommand) -> Self {
        let WriteCommand { key, action, condition, idempotency_key, digest, options, brief, keep, mirror, searched } =
            write;
        let deletion = Self {
            key: Borrowed(key),
            put: None,
            condition: Borrowed(condition),
            idempotency_key: idempotency_key.as_deref().map(Borrowed),
            edit: None,
            digest: *digest,
            options: options.as_ref().map(Borrowed),
            changes_nothing: false,
            brief: brief.as_ref().map(Borrowed),
            batch: None,
            keep: keep.as_ref().map(Borrowed),
            erases: None,
            mirror: mirror.as_ref().map(Borrowed),
            searched: searched.as_ref().map(Borrowed),
            lender: None,
            row: None,
        };
        match action {
            Action::Nothing => Self { changes_nothing: true, ..deletion },
            Action::Put(put) => Self { put: Some(Borrowed(put)), ..deletion },
            Action::Edit(edit, put) => Self { edit: Some(Borrowed(edit)), put: put.as_ref().map(Borrowed), ..deletion },
            Action::Delete => deletion,
            Action::Erase(id) => Self { erases: Some(*id), ..deletion },
            Action::Rebase { put, lender } => {
                Self { put: Some(Borrowed(put)), lender: Some(Borrowed(lender)), ..deletion }
            }
            Action::Stage { put, batch } => Self { put: Some(Borrowed(put)), batch: Some(Borrowed(batch)), ..deletion },
            Action::Batch(batch) => Self { batch: Some(Borrowed(batch)), changes_nothing: true, ..deletion },
            Action::StageRow(stage) => Self { row: Some(Borrowed(stage)), ..deletion },
        }
    }

    fn into_command(self) -> Option<WriteCommand> {
        let (put, edit, batch, lender) = (owned(self.put), owned(self.edit), owned(self.batch), owned(self.lender));
        let stages = batch.as_ref().is_some_and(|batch| batch.phase == BatchPhase::Stage);
        let action = match (self.changes_nothing, put, edit, batch, self.erases, lender) {
            (true, None, None, None, None, None) => Action::Nothing,
            (true, None, None, Some(batch), None, None) if !stages => Action::Batch(batch),
            (false, None, None, None, None, None) => Action::Delete,
            (false, None, None, None, Some(id), None) => Action::Erase(id),
            (false, Some(put), None, None, None, None) => Action::Put(put),
            (false, Some(put), None, None, None, Some(lender)) => Action::Rebase { put, lender },
            (false, Some(put), None, Some(batch), None, None) if stages => Action::Stage { put, batch },
            (false, put, Some(edit), None, None, None) if put.is_some() == (edit.effect == Effect::Put) => {
                Action::Edit(edit, put)
            }
            _ => return None,
        };
        let action = match (action, owned(self.row)) {
            (action, None) => action,
            (Action::Delete, Some(stage)) if self.key.is_staged_row() => Action::StageRow(stage),
            _ => return None,
        };
        Some(WriteCommand {
            key: self.key.into_owned(),
            action,
            condition: self.condition.into_owned(),
            idempotency_key: owned(self.idempotency_key),
            digest: self.digest,
            options: owned(self.options),
            brief: owned(self.brief),
            keep: owned(self.keep),
            mirror: owned(self.mirror),
            searched: owned(self.searched),
        })
    }
}

fn owned<T: ToOwned + ?Sized>(field: Option<Cow<T>>) -> Option<T::Owned> {
    field.map(Cow::into_owned)
}

impl<C> Encode<C> for WriteCommand {
    fn encode<W: encode::Write>(&self, to: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        Record::of(self).encode(to, context)
    }
}

impl<C> CborLen<C> for WriteCommand {
    fn cbor_len(&self, context: &mut C) -> usize {
        Record::of(self).cbor_len(context)
    }
}

impl<'b, C> Decode<'b, C> for WriteCommand {
    fn decode(from: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        Record::decode(from, context)?.into_command().ok_or_else(|| decode::Error::message("its fields make no action"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_lacks_its_put_is_malformed_and_no_deletion() {
        let deletion = WriteCommand::new(Key::from_raw(b"k"), Action::Delete);
        let read = |record| format::decode::<WriteCommand>(&minicbor::to_vec(record).unwrap()).ok();
        assert_eq!(read(Record::of(&deletion)).as_ref(), Some(&deletion));
        let edit = EditCommand { body: oncekv_types::BATCH_BODY, from: None, effect: Effect::Put };
        assert_eq!(read(Record { edit: Some(Borrowed(&edit)), ..Record::of(&deletion) }), None);
        assert_eq!(read(Record { lender: Some(Borrowed(&deletion.key)), ..Record::of(&deletion) }), None);
    }
}
