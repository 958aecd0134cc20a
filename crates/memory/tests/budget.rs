//! One test, since the budget is the whole process's.

use std::alloc::System;
use std::time::Duration;

use lg_memory::{Counting, Work, check, check_holdings, held, reserve, set_budget, usage};
use lg_types::SqlState;

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const MIB: usize = 1 << 20;

/// Allocates until it is refused.
fn fill(work: &Work, size: usize) -> Vec<Vec<u8>> {
    work.run(|| {
        std::iter::from_fn(|| check().ok().map(|()| Vec::with_capacity(size))).take(1 << 20).collect()
    })
}

fn mib(blocks: &[Vec<u8>]) -> usize {
    blocks.iter().map(Vec::capacity).sum::<usize>() / MIB
}

#[test]
fn each_client_gets_a_share_of_what_is_left_and_small_work_goes_on() {
    set_budget(64 * MIB);
    let (first, second, small) = (Work::default(), Work::default(), Work::default());
    let large_blocks = fill(&first, MIB);
    assert!((47..=53).contains(&mib(&large_blocks)), "{}", mib(&large_blocks));
    let small_blocks = fill(&second, 1000);
    assert!((7..=14).contains(&mib(&small_blocks)), "{}", mib(&small_blocks));

    set_budget(usage().held);
    assert_eq!(small.run(|| reserve(MIB)), Ok(()));
    set_budget(MIB);
    assert_eq!(small.run(|| reserve(50 << 10)), Ok(()));
    assert_eq!(small.run(|| reserve(MIB)).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    assert!(small.run(check).is_err(), "a refusal lasts until the next statement");
    first.restart(None);
    first.accept_holdings();
    assert_eq!(first.run(check), Ok(()));
    assert!(first.run(check_holdings).is_err());

    // Another thread's frees are credited, and a query counts against its session.
    std::thread::spawn(|| drop(large_blocks)).join().unwrap();
    assert_eq!(first.run(held), 0);
    let kept = first.run(Work::default).run(|| Vec::<u8>::with_capacity(2 * MIB));
    assert_eq!(first.run(held), kept.capacity());
    drop((first, second));
    assert_eq!(usage().held, 0);
    drop((kept, small_blocks));
    assert_eq!(usage().held, 0);

    small.restart(Some(Duration::ZERO));
    assert_eq!(small.run(check), Err(lg_memory::timed_out()));
    small.restart(None);
    small.cancel();
    assert_eq!(small.run(check), Err(lg_memory::cancelled()));
}
