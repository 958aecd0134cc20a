//! When a portal fixes what it sees.

use lg_types::Result;
use lg_wire::{Message, Target};

use super::Connection;
use crate::session::{Block, State};
use crate::statement::{Kind, Planning, Purpose};

impl Connection {
    /// The portal that was bound last, if the client now goes on to something else and may read it later.
    pub(super) fn portal_left_open(&mut self) -> Option<String> {
        let name = self.unstarted.as_ref()?;
        let outlives_sync = self.session.transaction.block == Block::Open;
        let is_left = match self.socket.reader.peek() {
            Some(Message::Describe(_) | Message::Parse { .. }) => return None,
            Some(Message::Flush) if !outlives_sync => return None,
            Some(Message::Sync) => outlives_sync,
            Some(Message::Execute { portal, .. } | Message::Close(Target::Portal(portal))) => portal != name,
            Some(Message::Bind(bind)) => bind.portal != name,
            Some(Message::Terminate) | None => false,
            Some(_) => true,
        };
        self.unstarted.take().filter(|_| is_left && !self.skipping)
    }

    /// Opens a query as a cursor, so that it has its snapshot from its Bind, as in PostgreSQL.
    pub(super) async fn start_portal(&mut self, name: &str) -> Result<()> {
        let Ok(mut portal) = self.session.portals.take(name) else { return Ok(()) };
        if let State::Bound(bound) = &mut portal.state
            && let Kind::Planned(Planning { program, purpose: Purpose::Send, .. }) = &bound.statement.kind
            && program.can_open_unread()
        {
            self.start_statement(bound.statement.shown.clone());
            (bound.arguments.wanted, bound.untold) = (Some(0), None);
            let output = self.execute_apart(bound, false).await?;
            self.count_call(&bound.statement);
            (portal.statement, portal.state) = (Some(bound.statement.clone()), State::Running(output));
        }
        self.session.portals.put_back(name, portal);
        Ok(())
    }
}
