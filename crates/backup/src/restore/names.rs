//! Which of a backup's keys are restored, and under what names.

use crate::{archive::Header, span::Span};
use oncekv_types::{Key, Space};

pub struct Names {
    /// `--prefix`, and what takes its place.
    old: String,
    new: String,
    /// The longer of that and the backup's own, before and after. `None` if they have no key in common, or the backup names none.
    common: Option<(String, String)>,
}

/// Of all the keys that are restored.
#[derive(Clone, Copy)]
pub struct Prefixes<'a> {
    pub from: &'a str,
    pub into: &'a str,
}

impl Names {
    pub fn new(prefix: &str, into: Option<&str>, header: Option<&Header>) -> Self {
        let mut names = Self { old: prefix.into(), new: into.unwrap_or(prefix).into(), common: None };
        let pairs = header.into_iter().flat_map(|header| [(&*header.prefix, prefix), (prefix, &header.prefix)]);
        let from = pairs.into_iter().find(|(long, short)| long.starts_with(short)).map(|(long, _)| long);
        names.common = from.and_then(|from| Some((from.into(), names.of(from)?)));
        names
    }

    pub fn prefixes(&self) -> Option<Prefixes<'_>> {
        self.common.as_ref().map(|(from, into)| Prefixes { from, into })
    }

    pub fn of(&self, key: &str) -> Option<String> {
        Some(format!("{}{}", self.new, key.strip_prefix(&self.old)?))
    }

    /// `None` also if no key can have that name.
    pub fn key(&self, key: &str) -> Option<Key> {
        Key::user(&self.of(key)?).ok()
    }

    /// The empty marker of the folder `--prefix` has no place if that folder becomes the top.
    pub fn of_value(&self, key: &str, size: u64) -> Option<String> {
        self.of(key).filter(|new| !(new.is_empty() && key.ends_with('/') && size == 0))
    }

    /// The name that one of the prefix's keys has in the backup.
    pub fn original(&self, key: &str) -> String {
        format!("{}{}", self.old, &key[self.new.len()..])
    }

    /// Where the keys of an archive go, if it may have any with the prefix.
    pub fn bounds(&self, span: &Span) -> Span {
        // A bound without the prefix lies beyond all the keys that have it.
        let [start, end] = [&span.start, &span.end].map(|bound| self.of(bound).filter(|_| !bound.is_empty()));
        Span { start: start.unwrap_or_default(), end: end.unwrap_or_default() }
    }

    /// The same, within the prefix.
    pub fn span(&self, span: &Span) -> oncekv_types::Span {
        let (Span { start, end }, key) = (self.bounds(span), |name: &str| Key::new(Space::User, name));
        let bounds = oncekv_types::Span { start: key(&start), end: if end.is_empty() { Key::END } else { key(&end) } };
        bounds.intersection(&oncekv_types::Span::prefix(key(self.prefixes().expect("it has a header").into)))
    }
}
