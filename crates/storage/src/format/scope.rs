//! The keys that an erasure is for. It ends the pins that keep their values.
//!
//! It drops all outdated rows of the index whatever its scope, since any may have a moved value, or one of its old names.

use oncekv_types::Span;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope(Vec<Span>);

impl Scope {
    pub fn all() -> Self {
        Self(vec![Span::all()])
    }

    pub fn of(spans: Vec<Span>) -> Self {
        Self(spans)
    }

    pub fn overlaps(&self, span: &Span) -> bool {
        self.0.iter().any(|own| own.overlaps(span))
    }
}
