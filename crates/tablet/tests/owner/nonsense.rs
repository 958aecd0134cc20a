//! Requests that no correct gateway sends. They may fail, but must not break an owner.

use lg_tablet::protocol::*;
use lg_types::{KeyRange, Mode, Span, Timestamp, Token, TxnId};
use lg_value::typing::Typer;
use lg_value::{Action, Change, Expr, Type, Update};

use crate::cluster::*;

struct Noise {
    rng: fastrand::Rng,
    /// Those that requests have used or got, so that later ones meet them.
    times: Vec<Timestamp>,
    holds: Vec<Hold>,
    onces: Vec<Once>,
}

impl Noise {
    fn id(&mut self) -> i64 {
        self.rng.i64(0..6)
    }

    fn time(&mut self) -> Timestamp {
        let recent = self.times.iter().rev().take(4).copied();
        self.rng.choice(recent.chain([Timestamp::MIN, Timestamp::MAX]).collect::<Vec<_>>()).unwrap()
    }

    fn once(&mut self) -> Once {
        self.onces[self.onces.len().saturating_sub(self.rng.choice([1, 1, 2, 3]).unwrap())]
    }

    /// A range may be empty or backwards.
    fn span(&mut self) -> Span {
        if self.rng.bool() { at(self.id()) } else { between(self.id(), self.id()) }
    }

    fn some<T>(&mut self, one: impl Fn(&mut Noise) -> T) -> Vec<T> {
        (0..self.rng.choice([0, 1, 1, 1, 2, 3]).unwrap()).map(|_| one(self)).collect()
    }

    fn hold(&mut self) -> Hold {
        match self.holds.last().cloned().filter(|_| self.rng.u8(..4) > 0) {
            Some(hold) if self.rng.bool() => hold,
            Some(hold) => Hold { span: self.span(), ..hold },
            None => Hold { span: self.span(), token: Token(self.time().0), user: None },
        }
    }

    fn writes(&mut self) -> Writes {
        let rows = self.some(|noise| (key(noise.id()), noise.rng.bool().then(|| row(0, 0))));
        let takes = self.some(|noise| (noise.rng.u32(..3), noise.rng.bool()));
        Writes { holds: self.some(Noise::hold), rows, takes, ..Writes::default() }
    }

    /// Returns whether it succeeded.
    async fn send(&mut self, c: &Cluster) -> bool {
        self.times.push(c.now());
        self.onces.push(c.once());
        let (txn, once, time) = (TxnId(self.time()), self.once(), self.time());
        let mode = self.rng.choice([Mode::Shared, Mode::Exclusive, Mode::Exclusive]).unwrap();
        let (wait, role) =
            (self.rng.choice([Wait::Skip, Wait::For(SECOND / 50)]).unwrap(), "test".to_owned());
        let lease = LeaseRef { key: key(self.id()), token: self.hold().token };
        let window = Window { max_rows: self.rng.u32(..3), reverse: self.rng.bool() };
        let (spans, participants) = (self.some(Noise::span), vec![(TABLE, KeyRange::default())]);
        match self.rng.u8(..12) {
            0 | 1 => ok(c, Lock { spans, mode, wait, window, ..lock(txn, 0) }).await.is_some(),
            2 => ok(c, Commit { once, txn, writes: self.writes() }).await.is_some(),
            3 => ok(c, Prepare { once, txn, writes: self.writes(), participants }).await.is_some(),
            4 => ok(c, Decide { id: once.id, txn, commit: self.rng.bool().then_some(time) }).await.is_some(),
            5 => {
                let (at, under) = (self.rng.bool().then_some(time), self.some(Noise::hold));
                ok(c, Read { spans, at, window, under }).await.is_some()
            }
            6 => ok(c, PlanScan { ranges: spans.iter().map(Span::to_range).collect(), at: time })
                .await
                .is_some(),
            7 => {
                let (under, change) =
                    (self.rng.bool().then(|| self.hold()), Change::add(self.rng.usize(..4), 1));
                ok(c, Apply { once, key: lease.key, under, wait, change, relies_since: None }).await.is_some()
            }
            8 => ok(c, Release { once, leases: vec![lease.clone(), lease], role, due_since: None })
                .await
                .is_some(),
            9 => ok(c, FindLeases { span: self.span() }).await.is_some(),
            _ => {
                let brought = (self.rng.u8(..3) == 0).then_some(Token(time.0));
                let named = spans.iter().map(|span| (span.clone(), brought)).collect();
                let acquire =
                    Acquire { once, txn, spans: named, mode, wait, ttl: SECOND / 5, ..c.acquiring(at(0)) };
                let Some(tokens) = ok(c, acquire).await else { return false };
                let hold = |(span, token)| Hold { span, token, user: Some(once.id) };
                self.holds.extend(spans.into_iter().zip(tokens).map(hold));
                true
            }
        }
    }
}

/// One that waits is left behind, to meet the next.
async fn ok<O: Op>(c: &Cluster, op: O) -> Option<O::Output> {
    tokio::time::timeout(SECOND / 10, c.send(&c.tablet(TABLE, 0), op)).await.ok()??.ok()
}

#[tokio::test(start_paused = true)]
async fn an_owner_and_its_successors_outlive_requests_that_make_no_sense() {
    let c = Cluster::start().await;
    c.load(0..6, 0).await;
    let (times, holds, onces) = Default::default();
    let (mut noise, mut succeeded) = (Noise { rng: fastrand::Rng::with_seed(1), times, holds, onces }, 0);
    for round in 0..20 {
        for _ in 0..500 {
            succeeded += usize::from(noise.send(&c).await);
        }
        assert!(!lg_types::invariant::is_broken());
        let owner = c.owner();
        c.kill(owner);
        c.boot(owner).await;
        tokio::time::sleep(10 * SECOND).await;
        c.load(0..6, round).await;
        assert_eq!(c.get(TABLE, 3).await, Some(round));
    }
    assert!((2000..8000).contains(&succeeded), "{succeeded} of 10,000 succeeded");
}

#[tokio::test(start_paused = true)]
async fn an_expression_that_panics_fails_only_its_statement() {
    let c = Cluster::start().await;
    c.load(1..2, 0).await;
    let epoch = c.tablet(TABLE, 1).epoch;
    let mut call = Typer::default().call("mod", vec![Expr::column(1, Type::Int8); 2]).unwrap();
    call.args.pop();
    let broken = Change::new(Action::Update(Update { filter: None, set: vec![(1, call)] }), Vec::new());
    let apply = async |change| {
        let (mut session, table) = (c.gateway.session("test"), lg_txn::Table::system(TABLE));
        session.apply(table, key(1), &change, Wait::Forever, std::future::pending()).await.map(drop)
    };
    let error = apply(broken).await.unwrap_err();
    assert!(error.message.contains("panicked"), "{error}");
    apply(Change::add(1, 1)).await.unwrap();
    assert_eq!((c.get(TABLE, 1).await, c.tablet(TABLE, 1).epoch), (Some(1), epoch));
}
