//! Keeps a connection's advisory locks, and ends it before another could be granted one that it failed to keep.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Result, Span};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Locks, TABLE, TERM};
use crate::Session;
use crate::explicit::Errand;
use crate::gateway::TICK;

pub(super) const RENEW_EVERY: Duration = Duration::from_secs(1);

/// For a lease whose grant or renewal was `asked` for then. An eighth less allows for clocks that run at different rates.
pub(super) fn safe_until(asked: Instant) -> Instant {
    asked + TERM - TERM / 8
}

impl Locks {
    /// `apart` renews them until they are dropped.
    pub(super) fn start(apart: Session, on_loss: Box<dyn Fn() + Send + Sync>) -> Arc<Locks> {
        let locks = Arc::new(Locks { state: Default::default(), on_loss });
        let weak = Arc::downgrade(&locks);
        apart.gateway.runtime.clone().spawn(async move {
            sleep(RENEW_EVERY).await;
            while let Some(locks) = weak.upgrade()
                && locks.renew(&apart).await.is_ok()
            {
                drop(locks);
                sleep(RENEW_EVERY).await;
            }
        });
        locks
    }

    /// Fails, and ends the connection, if one is lost or may be.
    pub(super) async fn renew(&self, session: &Session) -> Result<()> {
        loop {
            let (leases, deadline) = {
                let held = &self.state.lock().held;
                let leases =
                    Vec::from_iter(held.iter().map(|(key, own)| (Span::Key(key.clone()), own.token)));
                (leases, held.values().map(|own| own.safe_until).min())
            };
            let (Some(deadline), asked) = (deadline, Instant::now()) else { return Ok(()) };
            if deadline <= asked {
                return Err(self.lose());
            }
            let Ok(Ok(live)) =
                timeout_at(deadline, session.ask_about(TABLE.id, &leases, Errand::Renew)).await
            else {
                let _ = timeout_at(deadline, sleep(TICK)).await;
                continue;
            };
            let mut state = self.state.lock();
            for (span, token) in leases {
                match state.held.get_mut(span.start()).filter(|own| own.token == token) {
                    Some(held) if live.contains_key(&token) => {
                        held.safe_until = held.safe_until.max(safe_until(asked))
                    }
                    Some(_) => return Err(self.lose()),
                    None => {}
                }
            }
            return Ok(());
        }
    }
}
