//! The limits that an administrator sets for a role, as far as a session keeps them.

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::Role;
use lg_query::{Counted, Quota, USUAL_SHARE};
use lg_types::{Result, error};
use tokio_util::task::AbortOnDropHandle;

use super::{Session, micros_since_1970};
use crate::activity::{Activity, Ending};
use crate::server::Node;

/// Ends a session whose transaction lasts too long, unless it is dropped first.
pub type Alarm = AbortOnDropHandle<()>;

fn connection_limit(role: &Role) -> Option<u32> {
    role.connection_limit.filter(|_| !role.superuser)
}

impl Node {
    /// Counts a new session against its role's `CONNECTION LIMIT`.
    pub async fn take_connection(&self, role: &Role) -> Result<Option<lg_query::Place>> {
        let Some(limit) = connection_limit(role) else { return Ok(None) };
        let place = self.engine.places.take(Counted::Connections(role.oid), limit).await;
        place
            .map(Some)
            .ok_or_else(|| error!(TOO_MANY_CONNECTIONS, "too many connections for role \"{}\"", role.name))
    }

    /// Call when the catalog has changed, since a new limit counts the sessions that are there already.
    pub fn count_sessions(&self) {
        if self.store.known().catalog.roles().any(|role| connection_limit(role).is_some()) {
            self.sessions.all().iter().for_each(|session| self.count_session(session));
        }
    }

    pub fn count_session(&self, session: &Activity) {
        if self.store.known().catalog.role(&session.role).is_some_and(|role| connection_limit(role).is_some())
        {
            session
                .place
                .get_or_init(|| self.engine.places.take_anyway(Counted::Connections(session.role_oid)));
        }
    }
}

impl Session {
    /// That of the role which logged in, so that `SET ROLE` lifts nothing.
    pub fn quota(&self) -> Quota {
        Quota {
            role: self.activity.role_oid,
            share: self.settings.share.unwrap_or(USUAL_SHARE),
            max_queries: self.settings.max_queries,
            place: self.query_place.clone(),
        }
    }

    /// Call when a transaction starts, or its timeout changes.
    #[cold]
    pub(super) fn set_alarm(&mut self) {
        let lasted = Duration::from_micros((micros_since_1970() - self.transaction.now).max(0) as u64);
        let [own, of_role] = self.settings.transaction_timeouts;
        let left = own.into_iter().chain(of_role.map(|limit| limit.saturating_sub(lasted))).min();
        self.transaction.alarm = left.filter(|_| self.transaction.started).map(|left| {
            let activity = Arc::downgrade(&self.activity);
            // The session's own thread may be computing.
            Alarm::new(self.node.host.prompt_runtime().spawn(async move {
                tokio::time::sleep(left).await;
                activity.upgrade().inspect(|own| own.end(Ending::TransactionTimeout));
            }))
        });
    }
}
