//! Sends a listener its notifications, between its transactions.

use lg_types::Result;

use super::{Client, Connection};

impl Connection {
    pub(super) fn write_notifications(&mut self) {
        // Its next statement tells it why.
        if self.session.check_login(&self.session.catalog()).is_err() {
            self.session.listener = None;
        }
        if let Some(listener) = self.session.listener.as_ref().filter(|_| !self.session.transaction.started) {
            // A full buffer doubles.
            while (!self.writer.is_full() || lg_memory::has_room(self.writer.unsent().len()))
                && let Some(own) = listener.take().as_deref().map(|held| &held.notification)
            {
                self.writer.notification(own.pid, &own.channel, &own.payload);
            }
        }
    }

    /// From the end of one request until the next has arrived, outside a transaction.
    pub(super) async fn send_notifications(&mut self) -> Result<()> {
        while let Some(arrival) = self.session.listener.as_ref().map(|own| own.arrival()) {
            tokio::select! {
                biased;
                request = self.wait_until(Client::Sends, false) => return request,
                () = arrival => self.write_notifications(),
            }
            self.flush().await?;
        }
        Ok(())
    }
}
