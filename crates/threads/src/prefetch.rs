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

    pub fn prefetch(self) {
        #[cfg(target_arch = "x86_64")]
        for line in (self.address / LINE_BYTES * LINE_BYTES..self.address + self.bytes).step_by(LINE_BYTES) {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            // SAFETY: a prefetch is a hint that cannot fault, and every x86-64 processor has it.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(line)) }
        }
    }
}
