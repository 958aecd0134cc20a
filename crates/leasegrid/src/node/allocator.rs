//! jemalloc, arranged so that no serving thread waits for a thread of low priority.
//!
//! Freeing a block takes locks in the arena that it came from. A query's thread that loses its core while it has one of
//! those may keep it for 100 ms. So the *lowered* threads have arenas of their own, and neither kind of thread frees a
//! block of the other kind. Such a *stray* goes on a list that needs no lock, for a thread that nobody waits for.

mod stash;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU64, AtomicUsize};
use std::sync::{LazyLock, Mutex, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use tikv_jemalloc_sys::{MALLOCX_TCACHE_NONE, dallocx, extent_hooks_t, mallctl};
use tikv_jemallocator::Jemalloc;

use self::stash::{Size, Stash};

/// Lowered threads' arenas take address space in these, and never give it back.
const REGION_BYTES: usize = 2 << 20;
/// So many threads of a pool share an arena. Work falls unevenly on them, so with one each, every arena would grow
/// to hold the worst that its thread has met, and take those pages afresh.
const SHARERS: usize = 8;
/// A pool's threads take these in turn.
const ARENAS: usize = 16;
/// Over this time a lowered arena gives its freed memory back, unless the node is short of it. A query's tables land on
/// other threads each time, so with the usual 10 s, queries that ran back to back took half their pages afresh.
const KEPT_MS: isize = 60_000;
/// Blocks up to this size lie in slabs, and so move to grow. jemalloc's `realloc` would first look up their size in a
/// tree that is seldom cached, which the quick paths for allocating and freeing do not (journal/the-core-threads-share.md).
const SLAB_BYTES: usize = 14 << 10;
/// Strays gather for this long, so that few of them cost a wake-up.
const GATHER: Duration = Duration::from_millis(2);

/// A bit for each region of the 48 bits of address that Linux hands out. Untouched parts take no memory.
static LOWERED_REGIONS: [AtomicU64; (1 << 48) / REGION_BYTES / 64] = [const { AtomicU64::new(0) }; _];
/// Each stray begins with the address of the next.
static STRAYS: AtomicPtr<u8> = AtomicPtr::new(null_mut());
static COLLECTOR: OnceLock<Thread> = OnceLock::new();
/// Lowered threads take these in turn.
static STASHES: [Stash; 64] = [const { Stash::new() }; _];

thread_local! {
    /// Only a lowered thread has one.
    static STASH: Cell<Option<&'static Stash>> = const { Cell::new(None) };
}

pub struct Allocator;

// SAFETY: jemalloc does the work, and a stray is only freed later than it might be. A lowered thread rounds a layout in
// the same way whenever it names one, and only such a thread names one for the blocks of its kind.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let stashed = stash_for(layout).and_then(|(stash, size)| stash.take(size));
        // SAFETY: the caller's promises are the same.
        stashed.unwrap_or_else(|| unsafe { Jemalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            let stashed = stash_for(layout).and_then(|(stash, size)| stash.take(size));
            let zeroed = stashed.inspect(|block| block.write_bytes(0, layout.size()));
            zeroed.unwrap_or_else(|| Jemalloc.alloc_zeroed(rounded(layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if is_stray(block) {
                leave(block)
            } else if !stash_for(layout).is_some_and(|(stash, size)| stash.put(block, size)) {
                Jemalloc.dealloc(block, rounded(layout))
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above, and both blocks have room for what is copied.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match [layout, wanted].map(stash_for) {
                _ if size.max(layout.size()) <= SLAB_BYTES || is_stray(block) => {}
                [None, None] => return Jemalloc.realloc(block, layout, size),
                [Some((_, old)), Some((_, new))] if old == new => return block,
                _ => {}
            }
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Call it on a thread of normal priority, before any pool starts. Without it, this is plain jemalloc.
pub fn keep_priorities_apart() -> std::io::Result<()> {
    let collector = std::thread::Builder::new().name("strays".into()).spawn(collect_strays)?;
    COLLECTOR.get_or_init(|| collector.thread().clone());
    lg_threads::pools::before_lowering(use_lowered_arena);
    Ok(())
}

/// Frees what the lowered threads keep for their next batches.
pub fn empty_stashes() {
    // SAFETY: whoever takes a block from a stash owns it.
    STASHES.iter().flat_map(Stash::drain).for_each(|block| unsafe { leave(block) });
}

#[inline]
fn stash_for(layout: Layout) -> Option<(&'static Stash, Size)> {
    Size::of(layout).and_then(|size| Some((STASH.get()?, size)))
}

#[inline]
fn rounded(layout: Layout) -> Layout {
    stash_for(layout).map_or(layout, |(_, size)| size.layout())
}

#[inline]
fn region_of(address: usize) -> (&'static AtomicU64, u64) {
    let region = address / REGION_BYTES;
    (&LOWERED_REGIONS[region / 64 % LOWERED_REGIONS.len()], 1 << (region % 64))
}

/// Whatever passed the block to this thread has ordered the marking of its region too.
#[inline]
fn is_stray(block: *mut u8) -> bool {
    let (word, bit) = region_of(block.addr());
    (word.load(Relaxed) & bit != 0) != STASH.get().is_some()
}

/// # Safety
/// `block` is jemalloc's, and is not used again.
#[cold]
#[inline(never)]
unsafe fn leave(block: *mut u8) {
    // The compiler must not hold it to the size that was asked for.
    let link = std::hint::black_box(block).cast::<*mut u8>();
    STRAYS.update(Release, Relaxed, |next| {
        // SAFETY: jemalloc's smallest blocks have a pointer's size and alignment.
        unsafe { link.write(next) };
        link.cast()
    });
    COLLECTOR.get().into_iter().for_each(Thread::unpark);
}

fn collect_strays() {
    loop {
        std::thread::park();
        std::thread::sleep(GATHER);
        let mut next = STRAYS.swap(null_mut(), Acquire);
        while !next.is_null() {
            let block = next;
            // SAFETY: see `leave`. The swap has made the whole list this thread's.
            unsafe {
                next = block.cast::<*mut u8>().read();
                dallocx(block.cast(), MALLOCX_TCACHE_NONE);
            }
        }
    }
}

fn use_lowered_arena() {
    /// How many threads it has started, and its arenas.
    type Pool = (usize, [Option<c_uint>; ARENAS]);
    /// By name. Pools differ in priority, so they share no arena.
    static POOLS: Mutex<BTreeMap<String, Pool>> = Mutex::new(BTreeMap::new());
    static TURN: AtomicUsize = AtomicUsize::new(0);
    static HOOKS: LazyLock<extent_hooks_t> =
        LazyLock::new(|| extent_hooks_t { alloc: Some(map_regions), dalloc: None, ..*usual_hooks() });
    let (turn, mut pools) = (TURN.fetch_add(1, Relaxed), POOLS.lock().expect("nothing panics with it"));
    let (started, arenas) =
        pools.entry(std::thread::current().name().unwrap_or_default().into()).or_default();
    let arena = &mut arenas[*started / SHARERS % ARENAS];
    *started += 1;
    // SAFETY: these are the types that jemalloc's manual gives, and the hooks last for good.
    unsafe {
        let create = || {
            let arena = control(c"arenas.create", Some(&raw const *HOOKS));
            let decay = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no zero byte");
            control::<isize, isize>(&decay, Some(KEPT_MS));
            arena
        };
        control::<c_uint, c_uint>(c"thread.arena", Some(*arena.get_or_insert_with(create)));
        mallctl(c"thread.tcache.flush".as_ptr(), null_mut(), null_mut(), null_mut(), 0);
    }
    STASH.set(Some(&STASHES[turn % STASHES.len()]));
}

fn usual_hooks() -> &'static extent_hooks_t {
    // SAFETY: that control gives a pointer to jemalloc's own static hooks.
    static USUAL: LazyLock<&extent_hooks_t> =
        LazyLock::new(|| unsafe { &*control::<(), *const extent_hooks_t>(c"arena.0.extent_hooks", None) });
    &USUAL
}

/// Maps whole regions, so that no other arena gets the rest of one.
unsafe extern "C" fn map_regions(
    hooks: *mut extent_hooks_t,
    at: *mut c_void,
    size: usize,
    alignment: usize,
    zero: *mut bool,
    commit: *mut bool,
    arena: c_uint,
) -> *mut c_void {
    // jemalloc names an address only to grow a block in place, which may be refused.
    let Some(map) = usual_hooks().alloc.filter(|_| at.is_null()) else { return null_mut() };
    let (size, alignment) = (size.next_multiple_of(REGION_BYTES), alignment.max(REGION_BYTES));
    // SAFETY: it is jemalloc's own call, but for a larger size and alignment.
    let start = unsafe { map(hooks, at, size, alignment, zero, commit, arena) };
    if !start.is_null() {
        for (word, bit) in (start.addr()..start.addr() + size).step_by(REGION_BYTES).map(region_of) {
            word.fetch_or(bit, Relaxed);
        }
    }
    start
}

/// # Safety
/// The control of this name takes a `New` and gives an `Old`.
unsafe fn control<New, Old>(name: &CStr, mut new: Option<New>) -> Old {
    let (mut old, mut old_size) = (std::mem::MaybeUninit::<Old>::uninit(), size_of::<Old>());
    let (new, new_size) = new.as_mut().map_or((null_mut(), 0), |new| (&raw mut *new, size_of::<New>()));
    // SAFETY: each pointer is to a value of the size that goes with it, and success has filled in the old one.
    unsafe {
        let error = mallctl(name.as_ptr(), old.as_mut_ptr().cast(), &raw mut old_size, new.cast(), new_size);
        assert_eq!(error, 0, "jemalloc refused {name:?}");
        old.assume_init()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Once;

    use super::*;

    const SIZES: [usize; 6] = [1, 100, 5000, 100_000, 3 << 20, 40 << 20];

    fn lowered<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
        static START: Once = Once::new();
        START.call_once(|| keep_priorities_apart().unwrap());
        futures::executor::block_on(lg_threads::pools::upkeep().spawn(async { work() })).unwrap()
    }

    fn is_foreign(block: &[u8]) -> bool {
        is_stray(block.as_ptr().cast_mut())
    }

    #[test]
    fn a_block_is_a_stray_just_on_the_other_kind_of_thread_until_it_grows_there() {
        let grow = |mut block: Vec<u8>| {
            let size = block.len();
            assert!(is_foreign(&block));
            block.extend_from_within(..);
            assert!(!is_foreign(&block) && block == vec![7; 2 * size]);
        };
        for size in SIZES {
            let (own, theirs) = (vec![7; size], lowered(move || vec![7; size]));
            grow(theirs);
            lowered(move || grow(own));
        }
    }

    #[test]
    fn blocks_keep_their_bytes_through_every_size_and_come_zeroed_from_a_stash() {
        lowered(|| {
            let (mut rng, mut blocks) = (fastrand::Rng::with_seed(1), vec![Vec::<u8>::new(); 16]);
            for step in 0..2000 {
                let (nth, bits) = (rng.usize(..blocks.len()), rng.u32(13..22));
                let (block, size) = (&mut blocks[nth], rng.usize(1..1 << bits));
                assert!(*block == vec![nth as u8 + 1; block.len()]);
                if rng.bool() {
                    *block = vec![0; size];
                    assert!(!block.contains(&(nth as u8 + 1)) && block.iter().all(|&byte| byte == 0));
                    block.clear();
                }
                block.resize(size, nth as u8 + 1);
                block.shrink_to_fit();
                if step % 100 == 0 {
                    empty_stashes();
                }
            }
        });
    }

    #[test]
    fn strays_are_freed() {
        let mut addresses = BTreeSet::new();
        let is_reused = |_| {
            std::thread::sleep(GATHER);
            !addresses.insert(lowered(|| vec![1u8; 1 << 20]).as_ptr().addr() / 4096)
        };
        assert!((0..500).any(is_reused));
    }
}
