//! Segments that a bulk load has written. It takes no lease: nobody else can name a table that is filling.

use lg_log::Lsn;
use lg_types::error;
use lg_value::Layout;

use crate::job::{After, Progress, Serve, Step};
use crate::protocol::Adopt;
use crate::record::Entry;
use crate::tablet::Tablet;

impl Serve for Adopt {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        // A late copy of the request would hide whatever has been written since.
        if tablet.ledger.layout.as_ref().is_none_or(|layout| layout.version != Layout::FILLING) {
            return Err(error!(NOT_IN_PREREQUISITE_STATE, "the table is not being filled").into());
        }
        self.0.check_stores(&tablet.rows)?;
        tablet.await_room(progress)?;
        let at = tablet.issue()?;
        let manifest = tablet.rows.adopt(&self.0, at);
        tablet.log(Entry::Segments { manifest, flushed: Lsn::default() });
        Ok(((), After::Saved))
    }
}
