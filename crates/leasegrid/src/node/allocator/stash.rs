//! Keeps the blocks that a thread has freed of one batch for its next.
//!
//! jemalloc caches nothing over 32 KiB for a thread. Each such block is cut from an arena's pages and merged back, under
//! locks, and the next one seldom lies where the processor's cache has the last (journal/a-cheaper-join.md).

use std::alloc::Layout;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

/// Blocks are stashed if they are larger than the first of these, and no larger than the second.
const SIZE_BITS: [u32; 2] = [15, 20];
/// Each doubling has four sizes.
const STEP_BITS: u32 = 2;
const SIZES: usize = ((SIZE_BITS[1] - SIZE_BITS[0]) << STEP_BITS) as usize;
/// Arrow's.
const ALIGN: usize = 128;
const BLOCKS_OF_A_SIZE: usize = 8;
const MOST_BYTES: usize = 4 << 20;

/// One of the sizes that blocks are rounded up to.
#[derive(Clone, Copy, PartialEq)]
pub struct Size(usize);

impl Size {
    #[inline]
    pub fn of(layout: Layout) -> Option<Size> {
        let last = layout.size().wrapping_sub(1);
        let is_stashed = (1 << SIZE_BITS[0]..1 << SIZE_BITS[1]).contains(&last) && layout.align() <= ALIGN;
        is_stashed.then(|| {
            let step = (last >> (last.ilog2() - STEP_BITS)) - (1 << STEP_BITS);
            Size(((last.ilog2() - SIZE_BITS[0]) << STEP_BITS) as usize + step)
        })
    }

    #[inline]
    pub fn layout(self) -> Layout {
        let (doublings, step) = ((self.0 >> STEP_BITS) as u32, self.0 % (1 << STEP_BITS));
        let bytes = ((1 << STEP_BITS) + step + 1) << (SIZE_BITS[0] + doublings - STEP_BITS);
        Layout::from_size_align(bytes, ALIGN).expect("it is small")
    }
}

/// Any thread may use one, so that it can be emptied while its own sleeps.
#[repr(align(64))]
pub struct Stash {
    /// Each size's slots fill from the first, so the last full one has the warmest block.
    slots: [[AtomicPtr<u8>; BLOCKS_OF_A_SIZE]; SIZES],
    /// Never less than what it holds.
    bytes: AtomicUsize,
}

impl Stash {
    pub const fn new() -> Stash {
        Stash { slots: [const { [const { AtomicPtr::new(null_mut()) }; _] }; _], bytes: AtomicUsize::new(0) }
    }

    pub fn take(&self, size: Size) -> Option<*mut u8> {
        let slot = self.slots[size.0].iter().rfind(|slot| !slot.load(Relaxed).is_null())?;
        let block = NonNull::new(slot.swap(null_mut(), Acquire))?;
        self.bytes.fetch_sub(size.layout().size(), Relaxed);
        Some(block.as_ptr())
    }

    /// Returns whether it had room.
    pub fn put(&self, block: *mut u8, size: Size) -> bool {
        let bytes = size.layout().size();
        let fill = |slot: &AtomicPtr<u8>| {
            slot.load(Relaxed).is_null() && slot.compare_exchange(null_mut(), block, Release, Relaxed).is_ok()
        };
        let is_kept =
            self.bytes.fetch_add(bytes, Relaxed) + bytes <= MOST_BYTES && self.slots[size.0].iter().any(fill);
        if !is_kept {
            self.bytes.fetch_sub(bytes, Relaxed);
        }
        is_kept
    }

    pub fn drain(&self) -> impl Iterator<Item = *mut u8> {
        let sizes = if self.bytes.load(Relaxed) > 0 { 0..SIZES } else { 0..0 };
        sizes.flat_map(move |nth| (0..BLOCKS_OF_A_SIZE).map_while(move |_| self.take(Size(nth))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(bytes: usize) -> Option<Size> {
        Size::of(Layout::from_size_align(bytes, 8).unwrap())
    }

    #[test]
    fn a_block_grows_by_a_quarter_at_most_to_a_size_that_has_slots() {
        for bytes in 1..2 << 20 {
            assert_eq!(size(bytes).is_some(), (32 * 1024 + 1..=1 << 20).contains(&bytes));
            if let Some(own) = size(bytes) {
                assert!(own.0 < SIZES && (bytes..=bytes + bytes / 4).contains(&own.layout().size()));
                assert_eq!(Size::of(own.layout()).unwrap().0, own.0);
            }
        }
        assert!(Size::of(Layout::from_size_align(100_000, 2 * ALIGN).unwrap()).is_none());
    }

    #[test]
    fn the_last_block_of_a_size_comes_first_and_only_so_many_are_kept() {
        let (stash, [small, large]) = (Stash::new(), [40_000, 1 << 20].map(|bytes| size(bytes).unwrap()));
        let fill =
            |size| (1..).take_while(|&nth| stash.put(std::ptr::without_provenance_mut(nth), size)).count();
        assert_eq!([fill(small), fill(large)], [8, 3]);
        assert_eq!([small, large].map(|size| stash.take(size).unwrap().addr()), [8, 3]);
        assert_eq!(stash.drain().count(), 9);
        assert_eq!((stash.take(small), fill(large)), (None, 4));
    }
}
