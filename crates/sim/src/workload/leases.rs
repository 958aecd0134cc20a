//! Explicit leases: acquiring them, working under them, and outstaying them.

use std::time::Duration;

use lg_txn::{LeaseName, Terms};
use lg_types::{Mode, Span, Token};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::history::{Kind, OpId};
use crate::table;

#[derive(Clone)]
pub(super) struct Lease {
    acquire: OpId,
    token: Token,
    /// Those that it covers wherever they are.
    registers: Vec<i64>,
}

impl Client {
    pub(super) async fn lease(&mut self) {
        let mode = if self.rng.u8(..5) == 0 { Mode::Shared } else { Mode::Exclusive };
        let (ttl, attach) =
            (Duration::from_millis(100 << self.rng.u8(..5)), mode == Mode::Shared || self.rng.u8(..4) > 0);
        let name = self.rng.bool().then(|| self.rng.u64(..).to_string());
        let terms = Terms { mode, ttl, wait: self.patience(), attach, name };
        let leases = self.acquire(&terms).await;
        if !attach || leases.is_empty() {
            return self.workload.shared.lock().pool.extend(leases);
        }
        for _ in 0..self.rng.u8(1..6) {
            let lease = &leases[self.rng.usize(..leases.len())];
            let (register, under) =
                (lease.registers[self.rng.usize(..lease.registers.len())], Some(lease.acquire));
            match (self.rng.u8(..12), mode) {
                (0, _) => self.rest(2 * ttl).await,
                (1, _) if self.rng.bool() => self.keep(lease, ttl).await,
                (1..=3, _) => drop(self.renew(lease, LeaseName::Token(lease.token)).await),
                (4..=6, _) | (_, Mode::Shared) => self.read(register, under).await,
                (7..=8, _) => self.apply(register, under).await,
                _ => {
                    // The history names one lease for each operation.
                    let several = if leases.len() == 1 { self.with_others(register) } else { vec![register] };
                    self.transfer(&several, under, None).await;
                }
            }
        }
        for lease in &leases {
            if self.rng.u8(..8) > 0 {
                self.release(lease, LeaseName::Token(lease.token)).await;
            }
        }
    }

    /// A key, a range, or a batch of keys. With a name, it tries again after a failure.
    async fn acquire(&mut self, terms: &Terms) -> Vec<Lease> {
        let first = self.fixed_register();
        let end = self.workload.shape.registers.min(first + self.rng.i64(2..10));
        let near = (first..end).filter(|&register| !table::roams(register));
        let one = |register| (Span::Key(table::key(register)), vec![register]);
        let (spans, covered): (Vec<Span>, Vec<Vec<i64>>) = match self.rng.u8(..8) {
            0 | 1 => (vec![table::range(first, end)], vec![near.collect()]),
            2 => near.step_by(2).map(one).unzip(),
            _ => [one(first)].into_iter().unzip(),
        };
        let (table, history) = (self.workload.table, self.workload.history.clone());
        let kind = Kind::Acquire { mode: terms.mode, ttl: terms.ttl, pooled: !terms.attach };
        let ops: Vec<OpId> =
            covered.iter().map(|registers| history.begin(kind.clone(), registers, None)).collect();
        let mut tokens = self.session.acquire(table, spans.clone(), terms).await;
        if terms.name.is_some() && (tokens.is_err() || self.rng.bool()) {
            self.session.leases = Default::default();
            tokens = self.session.acquire(table, spans, terms).await;
        }
        let mut leases = Vec::new();
        for (index, (acquire, registers)) in ops.into_iter().zip(covered).enumerate() {
            if let Ok(tokens) = &tokens {
                history.granted(acquire, tokens[index]);
                leases.push(Lease { acquire, token: tokens[index], registers });
            }
            history.end(acquire, tokens.clone().map(drop));
        }
        leases
    }

    pub(super) async fn revoke(&mut self, register: i64) {
        let op = self.workload.history.begin(Kind::Revoke, &[register], None);
        let revoked = self.session.revoke(self.workload.table.id, Span::Key(table::key(register))).await;
        self.workload.history.end(op, revoked.map(drop));
    }

    /// Uses, renews or releases one of the newest pooled leases, perhaps while another client does too.
    pub(super) async fn borrow(&mut self) {
        let age = self.rng.usize(..2);
        let Some(lease) = self.workload.shared.lock().pool.iter().rev().nth(age).cloned() else { return };
        let name = LeaseName::Keyed(self.workload.table.id, table::key(lease.registers[0]), lease.token);
        match self.rng.u8(..6) {
            0 => drop(self.renew(&lease, name).await),
            1 => self.release(&lease, name).await,
            _ => drop(self.transfer(&lease.registers[..1], Some(lease.acquire), Some(lease.token)).await),
        }
    }

    /// Only renews, for long enough that a deposed owner's successor may grant the lease to another.
    async fn keep(&mut self, lease: &Lease, ttl: Duration) {
        let until = Instant::now() + Duration::from_millis(self.rng.u64(..8000));
        while self.renew(lease, LeaseName::Token(lease.token)).await
            && Instant::now() < until
            && !self.workload.is_over()
        {
            sleep(ttl / 3).await;
        }
    }

    async fn renew(&mut self, lease: &Lease, name: LeaseName) -> bool {
        let op = self.workload.history.begin(Kind::Renew, &lease.registers, Some(lease.acquire));
        let renewed = self.session.renew(name).await;
        self.workload.history.end(op, renewed.clone());
        renewed.is_ok()
    }

    async fn release(&mut self, lease: &Lease, name: LeaseName) {
        let op = self.workload.history.begin(Kind::Release, &lease.registers, Some(lease.acquire));
        self.workload.history.end(op, self.session.release(name).await.map(drop));
    }
}
