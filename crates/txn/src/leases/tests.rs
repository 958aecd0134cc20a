use std::time::Duration;

use lg_types::Timestamp;

use super::*;
use crate::Terms;

const TABLE: TableId = TableId(7);

fn key(byte: u8) -> Span {
    Span::Key(Key::from(&[byte][..]))
}

fn range(start: u8, end: u8) -> Span {
    Span::Range(KeyRange { start: key(start).start().clone(), end: Some(key(end).start().clone()) })
}

fn acquire(leases: &mut Leases, span: Span, token: u64) {
    let (mode, user, time) = (Mode::Exclusive, RequestId(Timestamp(token)), Duration::ZERO);
    let (token, state, spans) = (Token(token), State::Settled, [span.clone()]);
    let lease = Lease { table: TABLE, span, mode, token, user, sole_after: user, borrowed: false, state };
    leases.note_acquire(TABLE, &spans);
    leases.granted(lease, &Terms { mode, ttl: time, wait: time, attach: true, name: None }, false);
    leases.regain(TABLE, &spans);
}

/// For each of ten keys: its lease's token, `x` if it is refused, or a dot.
fn picture(leases: &Leases) -> String {
    let show = |span: Span| match leases.at(TABLE, span.start()) {
        Some(lease) => lease.token.to_string(),
        None => if leases.check_not_lost(TABLE, &[span]).is_ok() { "." } else { "x" }.into(),
    };
    (0..10).map(key).map(show).collect()
}

#[test]
fn only_the_keys_acquired_again_are_regained() {
    let mut leases = Leases::default();
    acquire(&mut leases, range(2, 9), 1);
    acquire(&mut leases, range(0, 3), 2);
    acquire(&mut leases, key(5), 3);
    assert_eq!(picture(&leases), "222xx3xxx.");
    [2, 3].into_iter().for_each(|token| leases.released(Token(token)));
    assert_eq!(picture(&leases), "...xx.xxx.");
}

#[test]
fn a_failed_statement_leaves_what_it_found_whatever_it_did() {
    let steps: [fn(&mut Leases); 6] = [
        |leases| acquire(leases, range(3, 6), 4),
        |leases| acquire(leases, key(9), 5),
        |leases| leases.released(Token(1)),
        |leases| leases.released(Token(3)),
        |leases| _ = leases.defer(Token(2), None),
        Leases::refuse_nothing,
    ];
    for history in 0..steps.len().pow(4) {
        let mut leases = Leases::default();
        acquire(&mut leases, range(1, 5), 1);
        acquire(&mut leases, key(1), 2);
        acquire(&mut leases, key(7), 3);
        leases.statement_succeeded();
        let mut choices = Vec::from_iter((0..4).map(|place| history / steps.len().pow(place) % steps.len()));
        choices.dedup();
        choices.iter().for_each(|&choice| steps[choice](&mut leases));
        let has_acquired = choices.iter().any(|&choice| choice < 2);
        assert_eq!(
            (!leases.statement_failed().is_empty(), leases.has_missed()),
            (has_acquired, has_acquired)
        );
        leases.client_has_heard();
        assert_eq!((&*picture(&leases), leases.keeps(Token(2))), (".2xxx..3..", true), "{choices:?}");
    }
}
