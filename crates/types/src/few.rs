//! A list that allocates nothing while it has at most `N` members.

use minicbor::{CborLen, Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{
    fmt,
    ops::{Deref, DerefMut},
};

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Few<T, const N: usize = 1>(SmallVec<[T; N]>);

impl<T, const N: usize> Default for Few<T, N> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T, const N: usize> Deref for Few<T, N> {
    type Target = SmallVec<[T; N]>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T, const N: usize> DerefMut for Few<T, N> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T: fmt::Debug, const N: usize> fmt::Debug for Few<T, N> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<T> From<T> for Few<T> {
    fn from(only: T) -> Self {
        Self(SmallVec::from_buf([only]))
    }
}

impl<T, const N: usize> FromIterator<T> for Few<T, N> {
    fn from_iter<I: IntoIterator<Item = T>>(members: I) -> Self {
        Self(members.into_iter().collect())
    }
}

impl<T, const N: usize> IntoIterator for Few<T, N> {
    type Item = T;
    type IntoIter = smallvec::IntoIter<[T; N]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<C, T: Encode<C>, const N: usize> Encode<C> for Few<T, N> {
    fn encode<W: encode::Write>(&self, to: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        self.0[..].encode(to, context)
    }
}

impl<C, T: CborLen<C>, const N: usize> CborLen<C> for Few<T, N> {
    fn cbor_len(&self, context: &mut C) -> usize {
        self.0[..].cbor_len(context)
    }
}

impl<'a, C, T: Decode<'a, C>, const N: usize> Decode<'a, C> for Few<T, N> {
    fn decode(from: &mut Decoder<'a>, context: &mut C) -> Result<Self, decode::Error> {
        let mut members = SmallVec::new();
        for member in from.array_iter_with(context)? {
            members.push(member?);
        }
        Ok(Self(members))
    }
}
