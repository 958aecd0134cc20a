//! Charges blocks to accounts, by sampling their addresses.
//!
//! Every address that is a multiple of [`GRAIN`] is a mark, and a block costs a grain for each mark in it. That is
//! right to a grain for a large block, and on average for small ones. Most blocks have no mark, and cost a comparison.
//! The others' accounts are noted in a table, so blocks need no header, and any thread can free them.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use crate::account::Account;
use crate::work;

const GRAIN: usize = 16 << 10;
const PAGE_MARKS: usize = 1 << 17;

/// The account of each charged block, at its first mark. A page covers 2 GiB.
type Page = [AtomicPtr<Account>; PAGE_MARKS];

/// Enough for the 48 bits of address that Linux hands out. Untouched parts take no memory.
static PAGES: [AtomicPtr<Page>; 1 << 17] = [const { AtomicPtr::new(null_mut()) }; _];

/// Wraps the program's allocator.
pub struct Counting<A>(pub A);

// SAFETY: every call is passed on unchanged, and the counting neither unwinds nor touches the blocks.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        charged(unsafe { self.0.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        charged(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { self.0.dealloc(credited(block, layout.size()), layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        charged(unsafe { self.0.realloc(credited(block, layout.size()), layout, size) }, size)
    }
}

/// Numbered from the first above address 0.
#[inline]
fn marks(block: *mut u8, size: usize) -> Range<usize> {
    let before = block.addr().wrapping_sub(1);
    before / GRAIN..before.wrapping_add(size) / GRAIN
}

#[inline]
fn charged(block: *mut u8, size: usize) -> *mut u8 {
    if !marks(block, size).is_empty() {
        charge(marks(block, size));
    }
    block
}

#[inline]
fn credited(block: *mut u8, size: usize) -> *mut u8 {
    if !marks(block, size).is_empty() {
        credit(marks(block, size));
    }
    block
}

#[cold]
fn charge(marks: Range<usize>) {
    work::with_current(|work| {
        if let Some(entry) = entry(marks.start).or_else(|| add_page(marks.start)) {
            work.account().add((marks.len() * GRAIN) as isize);
            entry.store(Arc::into_raw(work.account().clone()).cast_mut(), Relaxed);
        }
    });
}

/// Only the block's owner touches its entry, and whatever passed the block between threads has ordered that too.
#[cold]
fn credit(marks: Range<usize>) {
    if let Some(entry) = entry(marks.start)
        && let account = entry.load(Relaxed)
        && !account.is_null()
    {
        entry.store(null_mut(), Relaxed);
        // SAFETY: `charge` left this reference for this block, and it has just been taken out of the table.
        unsafe { Arc::from_raw(account) }.add(-((marks.len() * GRAIN) as isize));
    }
}

fn entry(mark: usize) -> Option<&'static AtomicPtr<Account>> {
    // SAFETY: a page is valid from when it is published, and is never freed.
    let page = unsafe { PAGES.get(mark / PAGE_MARKS)?.load(Acquire).as_ref() }?;
    Some(&page[mark % PAGE_MARKS])
}

fn add_page(mark: usize) -> Option<&'static AtomicPtr<Account>> {
    let (place, layout) = (PAGES.get(mark / PAGE_MARKS)?, Layout::new::<Page>());
    // SAFETY: the layout is not empty, zeros are null pointers, and a page that lost the race was seen by nobody.
    unsafe {
        let page = System.alloc_zeroed(layout);
        if place.compare_exchange(null_mut(), page.cast(), AcqRel, Acquire).is_err() && !page.is_null() {
            System.dealloc(page, layout);
        }
    }
    entry(mark)
}
