//! Keeps a rare wait out of the way of the code that every statement runs.

use std::pin::Pin;

/// Boxes the future that `make` returns. With `Box::pin` it would be built on the caller's stack, and the code for that
/// would lie in the middle of the caller's own.
#[cold]
#[inline(never)]
pub fn seldom<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::pin(make())
}
