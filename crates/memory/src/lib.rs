//! A node's budget for what its clients make it hold.
//!
//! Nothing reports its own size. The [`Counting`] allocator charges whichever [`Work`] its thread has entered, and
//! credits it wherever the block is freed. Code that may grow or run for long calls [`check`], which fails once that
//! work has more than its share, has been cancelled, or is past its deadline.

mod account;
mod allocator;
mod charge;
mod machine;
mod memo;
mod work;

pub use account::{Usage, is_short, set_budget, set_spare, usage};
pub use allocator::Counting;
pub use charge::{Charge, Charged};
pub use machine::machine_bytes;
pub use memo::memoized;
pub use work::{Work, cancelled, check, check_holdings, has_room, held, reserve, timed_out, uncharged};
