//! A request's query. A parameter that no handler takes is an error, so that a typo never widens a scan.

use crate::failure::Failure;
use oncekv_types::{Key, MAX_KEY_BYTES, Space, Span};
use std::{collections::BTreeMap, str::FromStr};

#[derive(Clone)]
pub struct Query(BTreeMap<String, String>);

pub fn bad_query(message: impl std::fmt::Display) -> Failure {
    Failure::bad("bad_query", message)
}

/// An empty `end` is none.
pub fn span_of(prefix: &str, start: &str, end: &str) -> Span {
    let end = if end.is_empty() { Key::END } else { Key::new(Space::User, end) };
    Span::prefix(Key::new(Space::User, prefix)).intersection(&Span { start: Key::new(Space::User, start), end })
}

impl Query {
    pub fn parse(text: Option<&str>) -> Result<Self, Failure> {
        let mut parameters = BTreeMap::new();
        for (name, text) in oncekv_api::decode_pairs(text.unwrap_or_default()).map_err(bad_query)? {
            if parameters.insert(name.clone(), text).is_some() {
                return Err(bad_query(format!("the parameter {name:?} is given twice")));
            }
        }
        Ok(Self(parameters))
    }

    pub fn text(&mut self, name: &str) -> Option<String> {
        self.0.remove(name)
    }

    pub fn parsed<T: FromStr>(&mut self, name: &str, expected: &str) -> Result<Option<T>, Failure> {
        let parse = |text: String| text.parse().map_err(|_| bad_query(format!("`{name}` must be {expected}")));
        self.text(name).map(parse).transpose()
    }

    pub fn flag(&mut self, name: &str) -> Result<bool, Failure> {
        Ok(self.parsed(name, "true or false")?.unwrap_or(false))
    }

    /// A key or a part of one, empty if it is not given. One more byte is allowed, for the bound just after a key.
    pub fn bound(&mut self, name: &str) -> Result<String, Failure> {
        match self.text(name).unwrap_or_default() {
            text if text.len() > MAX_KEY_BYTES + 1 => Err(bad_query(format!("`{name}` is longer than any key"))),
            text => Ok(text),
        }
    }

    /// The keys that begin with `prefix`, from `start` and before `end`; and the prefix's length.
    pub fn span(&mut self) -> Result<(Span, usize), Failure> {
        let (prefix, start, end) = (self.bound("prefix")?, self.bound("start")?, self.bound("end")?);
        Ok((span_of(&prefix, &start, &end), prefix.len()))
    }

    /// Call it before any parameter is taken.
    pub fn refuse_empty(&self) -> Result<(), Failure> {
        match self.0.iter().find(|(_, text)| text.is_empty()) {
            Some((name, _)) => Err(bad_query(format!("the parameter {name:?} is empty; give a text, or leave it out"))),
            None => Ok(()),
        }
    }

    pub fn finish(&self) -> Result<(), Failure> {
        match self.0.keys().next() {
            Some(name) => Err(bad_query(format!("the parameter {name:?} has no meaning here"))),
            None => Ok(()),
        }
    }
}
