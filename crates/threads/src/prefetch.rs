//! Brings a session's state back into the processor's caches when the session wakes.
//!
//! Hundreds of other sessions have run since it last did. Left alone, each pointer that it follows would wait
//! for memory in turn. Asked for together, the lines arrive together.
//!
//! But a core has room for only about two dozen misses, and one session has over a hundred lines. So the next
//! session's lines are asked for a few at a time, from several places on this one's way (journal/paced-prefetch.md).

use std::cell::RefCell;

const LINE_BYTES: usize = 64;
const LINES_PER_STEP: usize = 20;

thread_local!(static AHEAD: RefCell<Vec<Lines>> = const { RefCell::new(Vec::new()) });

/// Where something lay in memory. It is never read, so it may have moved or gone since.
#[derive(Clone, Copy, Default)]
pub struct Lines {
    address: usize,
    bytes: usize,
}

impl Lines {
    pub fn of<T: ?Sized>(value: &T) -> Lines {
        Lines { address: std::ptr::from_ref(value).addr(), bytes: size_of_val(value) }
    }

    /// Where the next `count` items of a list would go.
    pub fn after<T>(list: &[T], count: usize) -> Lines {
        Lines { address: list.as_ptr_range().end.addr(), bytes: count * size_of::<T>() }
    }

    pub fn first(self, bytes: usize) -> Lines {
        Lines { bytes: self.bytes.min(bytes), ..self }
    }

    #[inline]
    pub fn prefetch(self) {
        #[cfg(target_arch = "x86_64")]
        for nth in 0..self.count() {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            // SAFETY: a prefetch is a hint that cannot fault, and every x86-64 processor has it.
            unsafe {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(self.address + nth * LINE_BYTES))
            }
        }
    }

    fn count(self) -> usize {
        (self.address % LINE_BYTES + self.bytes).div_ceil(LINE_BYTES)
    }

    /// Takes off its first `count` lines, or all that it has.
    fn take(&mut self, count: usize) -> Lines {
        let first = self.first(count * LINE_BYTES - self.address % LINE_BYTES);
        *self = Lines { address: self.address + first.bytes, bytes: self.bytes - first.bytes };
        first
    }
}

/// Prefetches whatever is left of the last `state`, and leaves this one to [`step`].
pub(crate) fn begin(state: &[Lines]) {
    AHEAD.with_borrow_mut(|ahead| {
        ahead.drain(..).for_each(Lines::prefetch);
        ahead.extend_from_slice(state);
    });
}

/// Prefetches a little more of the next session's state. It gains most just before a microsecond of other work.
pub fn step() {
    AHEAD.with_borrow_mut(|ahead| {
        let mut room = LINES_PER_STEP;
        while room > 0
            && let Some(rest) = ahead.last_mut()
        {
            let lines = rest.take(room);
            lines.prefetch();
            room -= lines.count();
            ahead.pop_if(|rest| rest.bytes == 0);
        }
    });
}

#[test]
fn steps_take_equal_shares_until_no_line_is_left() {
    let left = || AHEAD.with_borrow(|ahead| ahead.iter().map(|lines| lines.count()).sum::<usize>());
    begin(&[(63, 2), (0, 0), (6400, 640), (100_001, 2000)].map(|(address, bytes)| Lines { address, bytes }));
    for expected in [44, 24, 4, 0, 0] {
        assert_eq!(left(), expected);
        step();
    }
}
