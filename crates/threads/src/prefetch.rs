//! Brings a session's state back into the processor's caches when the session wakes.
//!
//! Hundreds of other sessions have run since it last did. Left alone, each pointer that it follows would wait
//! for memory in turn. Asked for together, the lines arrive together.

const LINE_BYTES: usize = 64;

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

    /// `bytes` from the address in the `nth` word of `handle`, for a library's type that hides its pointers.
    pub fn behind<T>(handle: &T, nth: usize, bytes: usize) -> Lines {
        let mut address = 0;
        #[cfg(target_arch = "x86_64")]
        if nth < size_of::<T>() / size_of::<usize>() {
            let word = std::ptr::from_ref(handle).cast::<usize>().wrapping_add(nth);
            // SAFETY: the word lies within `handle`. It may be padding, which assembly can read and Rust cannot.
            unsafe {
                std::arch::asm!("mov {}, [{}]", out(reg) address, in(reg) word, options(readonly, nostack, preserves_flags));
            }
        }
        Lines { address, bytes }
    }

    #[inline]
    pub fn prefetch(mut self) {
        self.prefetch_first(usize::MAX);
    }

    /// Keeps the lines that are left, and counts the others.
    #[inline]
    pub(crate) fn prefetch_first(&mut self, most: usize) -> usize {
        let before = self.address % LINE_BYTES;
        let (start, bytes) = (self.address - before, self.bytes + before);
        let count = bytes.div_ceil(LINE_BYTES).min(most);
        let nta = crate::crowd::trial::on(6);
        #[cfg(target_arch = "x86_64")]
        for nth in 0..count {
            use std::arch::x86_64::{_MM_HINT_NTA, _MM_HINT_T0, _mm_prefetch};
            let line = std::ptr::without_provenance(start.wrapping_add(nth * LINE_BYTES));
            // SAFETY: a prefetch is a hint that cannot fault, and every x86-64 processor has it.
            unsafe {
                if nta { _mm_prefetch::<_MM_HINT_NTA>(line) } else { _mm_prefetch::<_MM_HINT_T0>(line) }
            }
        }
        *self = Lines {
            address: start.wrapping_add(count * LINE_BYTES),
            bytes: bytes.saturating_sub(count * LINE_BYTES),
        };
        count
    }
}

thread_local!(static AHEAD: std::cell::RefCell<Vec<Lines>> = const { std::cell::RefCell::new(Vec::new()) });

/// Leaves `state` to be prefetched by [`continue_ahead`], once what is left of the last has been.
pub(crate) fn start_ahead(state: &[Lines]) {
    AHEAD.with_borrow_mut(|ahead| {
        ahead.drain(..).for_each(Lines::prefetch);
        ahead.extend_from_slice(state);
    });
}

/// Prefetches as much of the next session's state as the processor can ask for without waiting.
pub fn continue_ahead() {
    AHEAD.with_borrow_mut(|ahead| {
        let mut room = 20;
        while room > 0
            && let Some(lines) = ahead.last_mut()
        {
            room -= lines.prefetch_first(room);
            ahead.pop_if(|lines| lines.bytes == 0);
        }
    });
}
