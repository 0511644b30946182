use super::*;
use crate::ValueBuffer;
use bytes::BufMut;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::cell::RefCell;

thread_local!(static DISCARDED: RefCell<Vec<Range<usize>>> = RefCell::default());

/// Like the system, it destroys what the memory held.
fn discard(memory: &mut Memory) -> bool {
    memory.fill(MaybeUninit::new(0));
    DISCARDED.with_borrow_mut(|all| all.push(memory.as_ptr().addr()..memory.as_ptr_range().end.addr()));
    true
}

fn discarded_bytes() -> usize {
    DISCARDED.take().iter().map(Range::len).sum()
}

fn pool_with(huge_pages: usize, discard: Discard) -> &'static Pool {
    let memory = Box::leak(Box::new_uninit_slice((huge_pages + 1) * HUGE_PAGE_BYTES));
    let start = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
    Box::leak(Box::new(Pool::new(&mut memory[start..][..huge_pages * HUGE_PAGE_BYTES], discard)))
}

fn value(pool: &'static Pool, byte: u8, len_bytes: usize) -> Bytes {
    let mut buffer = ValueBuffer::aligned_in(Some(pool), len_bytes);
    buffer.end().put_bytes(byte, len_bytes);
    buffer.finish()
}

#[test]
fn values_keep_their_bytes_whatever_else_is_taken_freed_or_given_back() {
    let (pool, mut rng, mut live) = (pool_with(1, discard), StdRng::seed_from_u64(1), Vec::new());
    let (mut pooled, mut on_heap) = (0, 0);
    for step in 0..3000 {
        match rng.random_range(0..20) {
            0 => pool.give_back_all(),
            1 | 2 => pool.give_back_idle(),
            _ if live.len() > rng.random_range(0..80) => {
                let (bytes, byte): (Bytes, u8) = live.swap_remove(rng.random_range(0..live.len()));
                assert!(bytes == vec![byte; bytes.len()]);
                pool.lend(&bytes).into_iter().filter(|_| step % 2 == 0).for_each(Loan::repay);
            }
            _ => {
                let (byte, most_bytes) = (rng.random_range(1..=255), 1 << rng.random_range(1..22));
                let bytes = value(pool, byte, rng.random_range(1..most_bytes));
                assert_eq!(bytes.as_ptr().align_offset(BLOCK), 0);
                *(if pool.holds(&bytes) { &mut pooled } else { &mut on_heap }) += 1;
                live.push((bytes, byte));
            }
        }
    }
    assert!(pooled > 1000 && on_heap > 0, "{pooled} in the pool, and {on_heap} on the heap");
    drop(live);
    assert!(pool.state().holes.has(&pool.addresses) && pool.state().unpaid.is_empty());
}

#[test]
fn a_buffer_shows_nothing_of_what_its_blocks_held_before() {
    let pool = pool_with(1, discard);
    let address = value(pool, 7, 3 * BLOCK).as_ptr();
    let mut buffer = ValueBuffer::aligned_in(Some(pool), 3 * BLOCK);
    assert_eq!(buffer.as_ref(), b"");
    buffer.end().put_slice(b"new");
    let bytes = buffer.finish();
    assert_eq!((bytes.as_ptr(), &bytes[..]), (address, &b"new"[..]));
}

#[test]
fn a_buffer_that_outgrows_its_blocks_goes_on_without_them() {
    let pool = pool_with(1, discard);
    let (mut buffer, text) = (ValueBuffer::aligned_in(Some(pool), 10), Vec::from_iter((0..9999).map(|n| n as u8)));
    text.chunks(1000).for_each(|chunk| buffer.end().put_slice(chunk));
    assert!(pool.state().holes.has(&pool.addresses));
    assert_eq!(buffer.finish(), text);
}

#[test]
fn a_huge_page_goes_back_once_it_has_been_idle_from_one_look_to_the_next() {
    let pool = pool_with(4, discard);
    let (_kept, freed) = (value(pool, 1, BLOCK), value(pool, 2, 2 * HUGE_PAGE_BYTES));
    drop(freed);
    for huge_pages in [0, 2, 0] {
        pool.give_back_idle();
        assert_eq!(discarded_bytes(), huge_pages * HUGE_PAGE_BYTES);
    }
    pool.give_back_all();
    assert_eq!(discarded_bytes(), 4 * HUGE_PAGE_BYTES - BLOCK);
}

#[test]
fn blocks_get_new_pages_unless_each_of_their_loans_was_repaid() {
    let pool = pool_with(1, discard);
    for (is_repaid, blocks) in [(true, 0), (false, 3), (true, 0)] {
        let bytes = value(pool, 1, 3 * BLOCK);
        let (first, second) = (pool.lend(&bytes).unwrap(), pool.lend(&bytes.slice(BLOCK + 1..)).unwrap());
        first.repay();
        if is_repaid {
            second.repay()
        } else {
            drop(second)
        }
        assert!(discarded_bytes() == 0 && bytes == vec![1; 3 * BLOCK]);
        drop(bytes);
        assert_eq!(discarded_bytes(), blocks * BLOCK);
    }
    assert!(pool.lend(&vec![1; BLOCK].into()).is_none());
}

#[test]
fn lent_pages_that_cannot_be_replaced_are_not_used_again() {
    let pool = pool_with(1, |_| false);
    let address = pool.lend(&value(pool, 1, BLOCK)).unwrap().bytes().as_ptr();
    assert_ne!(value(pool, 2, BLOCK).as_ptr(), address);
}
