//! The lock table's rules, each told as a short story, and then checked against a brute-force model.

use std::time::Duration;

use lg_lease::{Grant, Holder, LockTable, Term, Turn};
use lg_types::Mode::{self, Exclusive, KeyChange, KeyShare, Shared, Total};
use lg_types::{Key, KeyRange, Span, Timestamp, Token, TxnId};

#[derive(Default)]
struct Story {
    table: LockTable,
    tokens: u64,
    now: Duration,
}

fn txn(n: u64) -> Holder {
    Holder::Txn(id(n))
}

fn id(n: u64) -> TxnId {
    TxnId(Timestamp(n))
}

fn key(n: u64) -> Key {
    n.to_be_bytes()[..].into()
}

fn row(n: u64) -> Span {
    Span::Key(key(n))
}

fn range(start: u64, end: u64) -> Span {
    Span::Range(KeyRange { start: key(start), end: Some(key(end)) })
}

impl Story {
    fn lock(&mut self, n: u64, span: Span, mode: Mode) -> bool {
        self.lock_since(self.tokens + 1, n, span, mode)
    }

    /// Each request also renews its holder for three seconds.
    fn lock_since(&mut self, arrived: u64, n: u64, span: Span, mode: Mode) -> bool {
        self.tokens += 1;
        let term = Term::Until(self.now + Duration::from_secs(3));
        match self.table.status(txn(n)) {
            Some(_) => self.table.set_term(txn(n), term),
            None => self.table.begin(txn(n), Token(self.tokens), term),
        }
        self.table.lock(
            txn(n),
            &span,
            mode,
            Token(self.tokens),
            Turn { arrived: Timestamp(arrived), queues: true, reserves: false, passes: false },
        )
    }

    /// Who goes next once `n` ends.
    fn end(&mut self, n: u64) -> Vec<Holder> {
        self.table.end(txn(n));
        while self.table.drain() {}
        self.table.take_granted()
    }

    /// The holders among 0 to 9 that `n` waits for: directly, and only by way of other waiters.
    fn waits(&self, n: u64) -> [Vec<u64>; 2] {
        let waits = self.table.waits_among(&Vec::from_iter((0..10).map(id)));
        [true, false].map(|is_direct| {
            let own = waits.iter().filter(|wait| wait.waiter == id(n) && wait.is_direct == is_direct);
            own.map(|wait| wait.holder.0.0).collect()
        })
    }

    fn token(&self, n: u64, key: u64) -> Option<Token> {
        self.table.claim_on(txn(n), &row(key), Exclusive).map(|(_, token)| token)
    }

    fn pass(&mut self, millis: u64) -> Vec<Holder> {
        self.now += Duration::from_millis(millis);
        self.table.expired(self.now)
    }
}

#[test]
fn readers_share_and_a_late_reader_does_not_starve_a_writer() {
    let mut s = Story::default();
    assert!(s.lock(1, row(7), Shared) && s.lock(2, row(7), Shared));
    assert!(!s.lock(3, row(7), Exclusive));
    assert!(!s.lock(4, row(7), Shared) && !s.lock(5, row(7), Shared));
    assert_eq!(s.waits(3), [vec![1, 2], vec![]]);
    assert_eq!(s.waits(5), [vec![], vec![1, 2]]);
    assert_eq!(s.end(1), []);
    assert_eq!(s.end(2), [txn(3)]);
    assert_eq!(s.end(3), [txn(4), txn(5)]);
}

#[test]
fn a_range_covers_its_gaps_and_keeps_its_place_in_line() {
    let mut s = Story::default();
    assert!(s.lock(1, row(15), Exclusive));
    assert!(!s.lock(2, range(10, 20), Exclusive));
    assert!(!s.lock(3, row(12), Exclusive), "the row is free, but the range asked first");
    assert!(s.lock(4, row(20), Exclusive));
    assert!(s.lock(1, row(16), Exclusive), "the range waits for 1 anyway");
    assert_eq!(s.end(1), [txn(2)]);
    assert_eq!(s.end(2), [txn(3)]);
}

#[test]
fn an_upgrade_passes_the_waiters_and_takes_a_new_token() {
    let mut s = Story::default();
    assert!(s.lock(1, row(7), Shared) && s.lock(2, row(7), Shared));
    assert!(!s.lock(3, row(7), Exclusive) && !s.lock(1, row(7), Exclusive));
    assert_eq!(s.waits(1), [vec![2], vec![]]);
    assert_eq!(s.end(2), [txn(1)]);
    assert!(s.lock(1, row(7), Exclusive));
    assert_eq!(s.token(1, 7), Some(Token(5)));
}

#[test]
fn two_upgrades_wait_for_each_other() {
    let mut s = Story::default();
    assert!(s.lock(1, row(7), Shared) && s.lock(2, row(7), Shared));
    assert!(!s.lock(1, row(7), Exclusive) && !s.table.upgrades_in_vain(txn(1)));
    assert!(!s.lock(2, row(7), Exclusive) && s.table.upgrades_in_vain(txn(2)));
    assert_eq!((&s.waits(1)[0], &s.waits(2)[0]), (&vec![2], &vec![1]));
}

#[test]
fn a_waiter_that_gives_up_lets_those_behind_it_through() {
    let mut s = Story::default();
    assert!(s.lock(1, row(7), Shared));
    assert!(!s.lock(2, row(7), Exclusive) && !s.lock(3, row(7), Shared));
    s.table.stop_waiting(txn(2));
    assert_eq!(s.table.take_granted(), [txn(3)]);
}

#[test]
fn a_pinned_holder_outlives_its_term() {
    let mut s = Story::default();
    assert!(s.lock(1, range(0, 9), Exclusive) && s.lock(2, row(9), Exclusive));
    s.table.set_term(txn(1), Term::Pinned { at: Timestamp(40), prepared: true });
    assert_eq!(s.pass(60_000), [txn(2)]);
    assert_eq!(s.table.pinned_in(&row(3)).collect::<Vec<_>>(), [(txn(1), Timestamp(40), true)]);
    assert_eq!(s.table.pinned_in(&row(9)).count(), 0);
}

#[test]
fn pinned_holders_are_found_once_each_among_very_many_claims() {
    let mut s = Story::default();
    assert!((100..10_000).all(|n| s.lock(1, row(n), Exclusive)));
    assert!(s.lock(2, row(5), Exclusive) && s.lock(3, row(6), Shared) && s.lock(4, row(7), Exclusive));
    (1..4).for_each(|n| s.table.set_term(txn(n), Term::Pinned { at: Timestamp(n), prepared: false }));
    let pinned = |span| Vec::from_iter(s.table.pinned_in(&span).map(|(holder, ..)| holder));
    assert_eq!(pinned(range(0, 100)), [txn(2)]);
    assert_eq!(pinned(range(6, 100)), []);
    assert!(pinned(range(6, 10_000)) == [txn(1)]);
}

/// Holder 0 has 10,000 rows and stops for eight seconds. A waiter for each row keeps renewing.
#[test]
fn the_eight_second_pause() {
    let mut s = Story::default();
    assert!((1..=10_000).all(|n| s.lock(0, row(n), Exclusive)));
    let (since, _) = s.table.status(txn(0)).unwrap();
    let stale = s.token(0, 10_000).unwrap();
    for _ in 0..2 {
        assert_eq!(s.pass(1000), []);
        assert!((1..=10_000).all(|n| !s.lock(n, row(n), Exclusive)));
    }
    assert_eq!(s.pass(999), []);
    assert_eq!(s.pass(1), [txn(0)]);

    // One step frees them all, and each waiter is woken exactly once.
    let mut granted = s.end(0);
    granted.sort();
    assert_eq!(granted, (1..=10_000).map(txn).collect::<Vec<_>>());
    for _ in 0..5 {
        assert!((1..=10_000).all(|n| s.lock(n, row(n), Exclusive)));
        assert_eq!(s.pass(1000), []);
    }
    assert!((1..=10_000).all(|n| s.token(n, n).unwrap() > stale));

    // It wakes with nothing, goes to the back of the line, and cannot pass for its old self.
    assert_eq!(s.token(0, 1), None);
    assert!(!s.lock(0, row(1), Exclusive));
    assert!(s.table.status(txn(0)).unwrap().0 > since);
}

/// Quadratic work anywhere would take these minutes.
#[test]
fn large_holders_and_long_lines_are_served_in_order() {
    let mut s = Story::default();
    assert!((0..500_000).all(|n| s.lock(0, row(n), Exclusive)));
    assert!((0..50_000).all(|n| s.lock(0, range(1_000_000 + 2 * n, 1_000_001 + 2 * n), Exclusive)));
    assert!((1..=10_000).all(|n| !s.lock(n, row(0), Exclusive)));
    assert!((10_001..=20_000).all(|n| !s.lock(n, row(0), Shared)));
    assert!((0..10_000).all(|n| s.end(n) == [txn(n + 1)]));
    assert_eq!(s.end(10_000), (10_001..=20_000).map(txn).collect::<Vec<_>>());
    assert!((10_001..=20_000).all(|n| s.end(n).is_empty()));
    assert!(s.table.is_empty());
}

/// Nor may one cost more the more others overlap it, in either mode, or hold something themselves.
#[test]
fn crowds_of_overlapping_ranges_are_served_one_wait_at_a_time() {
    const CROWD: u64 = 30_000;
    for (seed, widest, shared_in_8) in [(0, 200, 0), (1, 5000, 4), (2, 200, 7), (3, 1, 1)] {
        let (mut rng, mut s) = (fastrand::Rng::with_seed(seed), Story::default());
        assert!(s.lock(0, range(0, 10_000), Exclusive));
        for n in 1..=CROWD {
            let (start, mode) = (rng.u64(0..widest * 25).min(5000), rng.u8(..8));
            let wanted = range(start, start + rng.u64(1..=widest));
            assert!(s.lock(n, row(20_000 + n), Exclusive));
            assert!(!s.lock(n, wanted, if mode < shared_in_8 { Shared } else { Exclusive }));
        }
        assert_eq!(s.table.take_suspects(false), [id(0)]);
        let (mut holders, mut served) = (s.end(0), 0);
        while !holders.is_empty() {
            let Holder::Txn(TxnId(Timestamp(n))) = holders.swap_remove(rng.usize(..holders.len())) else {
                panic!()
            };
            holders.extend(s.end(n));
            served += 1;
        }
        assert!(served == CROWD && s.table.is_empty(), "seed {seed}");
    }
}

#[test]
fn a_waiter_that_is_let_past_waits_only_for_holders() {
    let mut s = Story::default();
    assert!(s.lock(1, row(7), Shared) && s.lock(4, row(9), Exclusive));
    assert!(!s.lock(2, row(7), Exclusive) && !s.lock(3, range(7, 10), Shared));
    assert_eq!(s.waits(3), [vec![4], vec![1]]);
    s.table.let_pass(id(3), Token(s.tokens));
    assert_eq!((s.table.take_granted(), s.waits(3)), (vec![], [vec![4], vec![]]));
    assert_eq!(s.end(4), [txn(3)]);
}

#[test]
fn a_place_that_was_won_by_passing_is_kept_until_another_passes_it() {
    let mut s = Story::default();
    let keep_place = |s: &mut Story, n| {
        assert!(s.lock(n, range(0, 9), Exclusive));
        s.table.loosen(txn(n), &range(0, 9), Token(0));
        assert_eq!(s.table.take_granted(), [], "nobody that it has passed comes back");
    };
    keep_place(&mut s, 1);
    for n in [2, 3] {
        assert!(!s.lock(n, range(0, 9), Exclusive));
        s.table.let_pass(id(n), Token(s.tokens));
        assert_eq!(s.table.take_granted(), [txn(n)]);
        keep_place(&mut s, n);
    }
    assert!(!s.lock(4, row(1), Exclusive));
    s.table.let_pass(id(4), Token(s.tokens));
    assert_eq!(s.table.take_granted(), [txn(4)]);
    assert_eq!(s.end(4), [txn(3)]);
}

#[test]
fn a_request_that_passes_gets_a_free_row_wherever_a_wider_one_waits() {
    for way in 0..4 {
        let mut s = Story::default();
        assert!(s.lock(1, row(1), Exclusive) && s.lock(2, row(2), Exclusive));
        assert!(!s.lock(2, range(0, 9), Exclusive), "it goes first, as it has a row there");
        if way & 1 > 0 {
            s.table.let_pass(id(2), Token(s.tokens));
        }
        if way & 2 > 0 {
            assert!(s.end(1) == [txn(2)] && s.lock(2, range(0, 9), Exclusive));
            s.table.loosen(txn(2), &range(0, 9), Token(0));
        }
        let (token, arrived) = (Token(s.tokens + 1), Timestamp(s.tokens + 1));
        s.table.begin(txn(3), token, Term::Until(Duration::MAX));
        let turn = Turn { arrived, queues: false, reserves: false, passes: true };
        let granted = [2, 3].map(|n| s.table.lock(txn(3), &row(n), Exclusive, token, turn));
        assert_eq!(granted, [false, true], "way {way}");
    }
}

#[test]
fn a_reservation_holds_up_only_later_arrivals_and_is_no_lease() {
    let mut s = Story { tokens: 10, ..Story::default() };
    s.table.begin(txn(1), Token(1), Term::Until(Duration::MAX));
    let turn = Turn { arrived: Timestamp(5), queues: true, reserves: true, passes: false };
    s.table.lock(txn(1), &range(0, 9), Exclusive, Token(10), turn);
    assert!(s.token(1, 3).is_none() && !s.lock(2, row(3), Exclusive));
    assert_eq!(s.waits(2), [vec![], vec![1]]);
    assert!(s.lock_since(4, 3, row(4), Exclusive), "it set out earlier");
    assert!(!s.lock_since(5, 1, range(0, 9), Exclusive));
    assert_eq!(s.end(3), [txn(1)]);
    assert!(s.lock(1, range(0, 9), Exclusive));

    s.table.lock(txn(1), &range(20, 29), Exclusive, Token(s.tokens), turn);
    assert!(!s.lock(4, row(25), Shared));
    s.table.stop_waiting(txn(1));
    assert_eq!(s.table.take_granted(), [txn(4)]);
}

#[test]
fn a_shared_key_holds_up_only_those_who_would_take_it_away() {
    let mut s = Story::default();
    assert!(s.lock(0, range(0, 9), Exclusive));
    assert!((1..4).all(|n| s.lock(n, row(5), KeyShare)));
    assert!((1..4).all(|n| !s.lock(n, row(5), Exclusive)));
    assert_eq!(s.waits(3), [vec![0], vec![]]);
    assert_eq!([s.end(0), s.end(1)], [[txn(1)], [txn(2)]]);
    assert!(!s.lock(2, row(5), KeyChange));
    assert_eq!(s.end(3), [txn(2)]);
}

#[test]
fn a_sharer_of_a_key_updates_its_row_ahead_of_a_waiting_delete() {
    let mut s = Story::default();
    assert!(s.lock(1, row(5), KeyShare) && !s.lock(2, row(5), Total));
    assert!(s.lock(1, row(5), Exclusive));
    assert_eq!(s.end(1), [txn(2)]);
}

#[test]
fn a_claim_that_turns_shared_admits_sharers_but_no_writer() {
    let mut s = Story::default();
    assert!(s.lock(1, row(5), Exclusive) && !s.lock(2, row(5), Shared) && !s.lock(3, row(5), Exclusive));
    s.table.convert(txn(1), Grant { span: row(5), mode: Shared, token: Token(1) });
    assert_eq!([s.table.take_granted(), s.end(2), s.end(1)], [vec![txn(2)], vec![], vec![txn(3)]]);
}

type Wish = (u64, Span, Mode);

fn clash(a: &Wish, b: &Wish) -> bool {
    a.0 != b.0 && a.1.overlaps(&b.1) && a.2.conflicts_with(b.2)
}

/// The table's rules by brute force. The line is in the order of service.
#[derive(Default)]
struct Model {
    held: Vec<Wish>,
    line: Vec<Wish>,
}

impl Model {
    fn is_free(&self, wish: &Wish, place: usize) -> bool {
        !self.held.iter().chain(&self.line[..place]).any(|other| clash(wish, other))
    }

    fn lock(&mut self, wish: Wish) -> bool {
        let own = || self.held.iter().filter(|held| held.0 == wish.0);
        if own().any(|held| held.2.covers(wish.2) && held.1.covers(&wish.1)) {
            return true;
        }
        let mut wanted = self.line.iter().chain(Some(&wish)).filter(|other| other.1.overlaps(&wish.1));
        let may_hold_up = |held: &&Wish| {
            held.2.keeps_row()
                || self.line.iter().any(|own| own.1.overlaps(&held.1) && own.2.conflicts_with(held.2))
        };
        let goes_first = wanted.any(|other| own().filter(may_hold_up).any(|held| held.1.overlaps(&other.1)));
        let place = if goes_first { 0 } else { self.line.len() };
        let is_free = self.is_free(&wish, place);
        if is_free {
            self.held.push(wish)
        } else {
            self.line.insert(place, wish)
        }
        is_free
    }

    fn end(&mut self, n: u64) -> Vec<Wish> {
        self.held.retain(|held| held.0 != n);
        self.line.retain(|wish| wish.0 != n);
        let mut granted = Vec::new();
        while let Some(place) = (0..self.line.len()).find(|&place| self.is_free(&self.line[place], place)) {
            granted.push(self.line.remove(place));
            self.held.extend(granted.last().cloned());
        }
        granted
    }

    /// The holders that the waiter at `place` waits for, by any chain of waiters.
    fn blockers(&self, place: usize) -> Vec<u64> {
        let wish = &self.line[place];
        let ahead = (0..place).filter(|&other| clash(wish, &self.line[other]));
        let held = self.held.iter().filter(|held| clash(wish, held)).map(|held| held.0);
        held.chain(ahead.flat_map(|other| self.blockers(other))).collect()
    }
}

#[test]
fn random_histories_go_as_a_brute_force_model_says() {
    for seed in 0..600 {
        let (mut rng, mut s, mut model) =
            (fastrand::Rng::with_seed(seed), Story::default(), Model::default());
        for _ in 0..300 {
            let n = rng.u64(0..8);
            if rng.u8(0..4) == 0 {
                let (mut woken, mut granted) = (s.end(n), model.end(n));
                woken.sort();
                granted.sort_by_key(|wish| wish.0);
                assert_eq!(woken, Vec::from_iter(granted.iter().map(|wish| txn(wish.0))), "seed {seed}");
                assert!(granted.into_iter().all(|(n, span, mode)| s.lock(n, span, mode)), "seed {seed}");
            } else if model.line.iter().all(|wish| wish.0 != n) {
                let start = rng.u64(0..12);
                let span = if rng.bool() { row(start) } else { range(start, start + rng.u64(1..5)) };
                let mode = match seed {
                    ..300 => {
                        if rng.bool() {
                            Shared
                        } else {
                            Exclusive
                        }
                    }
                    _ => [Shared, Exclusive, KeyShare, KeyChange, Total][rng.usize(..5)],
                };
                assert_eq!(s.lock(n, span.clone(), mode), model.lock((n, span, mode)), "seed {seed}");
            }
            let held: Vec<_> = s.table.claims().filter(|claim| claim.token.is_some()).collect();
            for (a, b) in held.iter().flat_map(|a| held.iter().map(move |b| (a, b))) {
                let clash = a.holder != b.holder && a.span.overlaps(b.span) && a.mode.conflicts_with(b.mode);
                assert!(!clash, "seed {seed}: {a:?} and {b:?}");
            }
            let suspects = s.table.take_suspects(true);
            for (place, wish) in model.line.iter().enumerate() {
                let ([direct, indirect], blockers) = (s.waits(wish.0), s.table.blockers(&[id(wish.0)]));
                let is_direct = |n: &u64| model.held.iter().any(|held| held.0 == *n && clash(wish, held));
                assert_eq!(direct, Vec::from_iter((0..8).filter(is_direct)), "seed {seed}");
                assert!(!model.blockers(place).is_empty(), "seed {seed}");
                for n in model.blockers(place) {
                    assert!(direct.contains(&n) || indirect.contains(&n), "seed {seed}");
                    assert!(blockers.contains(&id(n)) && suspects.contains(&id(n)), "seed {seed}");
                }
            }
        }
        (0..8).for_each(|n| drop(s.end(n)));
        assert!(s.table.is_empty(), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "broken invariant: token 1 was offered after 2")]
fn a_token_that_falls_stops_the_node() {
    let mut s = Story::default();
    assert!(s.lock(1, row(1), Exclusive) && s.lock(2, row(2), Exclusive));
    s.table.lock(
        txn(1),
        &row(3),
        Exclusive,
        Token(1),
        Turn { arrived: Timestamp(1), queues: true, reserves: false, passes: false },
    );
}

#[test]
#[should_panic(expected = "broken invariant: Lease(Token(2)) was granted keys of")]
fn a_doubled_lease_stops_the_node() {
    let mut table = LockTable::default();
    for (token, span) in [(Token(1), range(1, 9)), (Token(2), row(5))] {
        table.begin(Holder::Lease(token), token, Term::Saving);
        table.restore(Holder::Lease(token), Grant { span, mode: Exclusive, token });
    }
}

#[test]
#[should_panic(expected = "writes under token 2 to keys of")]
fn a_write_to_a_key_that_another_holds_stops_the_node() {
    let mut s = Story::default();
    assert!(s.lock(1, row(1), Shared) && s.lock(2, row(2), Exclusive));
    s.table.check_sole_writer(txn(2), &row(2), Token(2));
    s.table.restore(txn(2), Grant { span: row(1), mode: Exclusive, token: Token(2) });
    s.table.check_sole_writer(txn(2), &row(1), Token(2));
}

#[test]
fn giving_up_late_spares_a_claim_that_was_asked_for_again() {
    for asks_again in [false, true] {
        let mut story = Story::default();
        assert!(story.lock(1, row(1), Exclusive));
        assert!(story.lock(1, row(if asks_again { 1 } else { 2 }), Exclusive));
        assert!(story.table.give_up_latest(txn(1), &(Token(1)..Token(2)), |_| true));
        assert_eq!(story.lock(2, row(1), Exclusive), !asks_again);
    }
}
