//! How far two runs of bytes agree, at about the speed of comparing them.

/// Blocks go to the C library, which uses the widest registers that the machine has.
const BLOCK: usize = 256;

pub fn shared_prefix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_chunks::<BLOCK>().0.iter().zip(right.as_chunks().0);
    let whole = BLOCK * blocks.take_while(|(left, right)| left == right).count();
    let words = left[whole..].as_chunks().0.iter().zip(right[whole..].as_chunks().0);
    let mut shared = whole;
    for (&left, &right) in words {
        match u64::from_le_bytes(left) ^ u64::from_le_bytes(right) {
            0 => shared += 8,
            difference => return shared + difference.trailing_zeros() as usize / 8,
        }
    }
    shared + left[shared..].iter().zip(&right[shared..]).take_while(|(left, right)| left == right).count()
}

pub fn shared_suffix(left: &[u8], right: &[u8]) -> usize {
    let mut shared = 0;
    for (&left, &right) in left.as_rchunks().1.iter().rev().zip(right.as_rchunks().1.iter().rev()) {
        match u64::from_le_bytes(left) ^ u64::from_le_bytes(right) {
            0 => shared += 8,
            difference => return shared + difference.leading_zeros() as usize / 8,
        }
    }
    let rest = left.iter().rev().skip(shared).zip(right.iter().rev().skip(shared));
    shared + rest.take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agreement_ends_at_the_first_difference_or_at_the_shorter_end() {
        let bytes = Vec::from_iter(0..200u8);
        for at in 0..bytes.len() {
            let mut other = bytes.clone();
            other[at] ^= 1 << (at % 8);
            assert_eq!((shared_prefix(&bytes, &other), shared_suffix(&bytes, &other)), (at, 199 - at));
            assert_eq!((shared_prefix(&bytes, &bytes[..at]), shared_suffix(&bytes[at..], &bytes)), (at, 200 - at));
        }
    }
}
