//! Lets a test reach, with a few rows, the code that otherwise only large data does.

use std::sync::LazyLock;

/// `usual`, or `tiny` in a node that was started with `LEASEGRID_TEST_SHRINK=1`. That only makes it slower, so it
/// is for tests alone: see `journal/generated-tests.md`. No answer may depend on the choice.
pub fn shrunk<T>(usual: T, tiny: T) -> T {
    static IS_ON: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("LEASEGRID_TEST_SHRINK").is_some_and(|value| value == "1"));
    if *IS_ON { tiny } else { usual }
}
