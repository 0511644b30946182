//! A base that was moved before format 6 has no mark, so the purge of any prefix has to drop every base in its range.
//! Once it has, the range says so, and later purges go by the marks.

use crate::{cx::Cx, task::Shared};
use oncekv_replication::Command;
use oncekv_types::{Descriptor, Generation, Key, RangeId, Space, Span};
use std::collections::BTreeMap;

/// How far a leader has got in each such range. If that is lost, the next purge only drops them all again.
#[derive(Default)]
pub struct Unmarked(Shared<BTreeMap<RangeId, (Generation, Key)>>);

impl Unmarked {
    /// For a step that has dropped all bases of these keys.
    pub(super) fn note_passed(&self, cx: &Cx, range: &Descriptor, passed: Span) {
        let (keys, generation) = (range.span.intersection(&Span::prefix(Key::new(Space::User, ""))), range.generation);
        let is_done = self.0.with(|all| {
            let known = all.remove(&range.id).filter(|it| it.0 == generation).map_or(keys.start, |it| it.1);
            let reached = if passed.start <= known { known.max(passed.end) } else { known };
            all.extend((reached < keys.end).then_some((range.id, (generation, reached))));
            !all.contains_key(&range.id)
        });
        if is_done {
            cx.with(|replicas, env| replicas.propose(env, range.id, Command::NoteBasesMarked { generation }));
        }
    }
}
