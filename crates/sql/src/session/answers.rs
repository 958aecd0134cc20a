//! The one rule for what a transaction with leases may be shown (journal/answers-under-leases.md).

use lg_txn::news;
use lg_types::{Result, seldom};

use super::{Block, Session};

impl Session {
    /// Fails if an answer could now show writes that followed the loss of one of the transaction's leases.
    pub async fn check_answer(&mut self) -> Result<()> {
        if self.txn.must_vouch() {
            let created = self.transaction.draft.as_ref().map_or(&[][..], |draft| &draft.created);
            seldom(|| self.txn.vouch(created)).await?;
        }
        Ok(())
    }

    /// The same for an error or a tag without a count, which may stem from a catalog that no statement has run by.
    pub async fn check_verdict(&mut self) -> Result<()> {
        if self.transaction.block == Block::Failed {
            return Ok(());
        } else if !self.has_followed(&self.catalog()) {
            self.note_new_catalog();
        }
        self.check_answer().await
    }

    /// Definitions bear no date, and rows in new storage may look older than they are.
    pub(super) fn note_new_catalog(&self) {
        news::note(self.node.host.clock.now());
    }
}
