//! Lets nodes trust their copies of a row for a while, and tells its writer which of them may be doing so.

use lg_lease::Holder;
use lg_types::{Key, Span};

use super::lost_txn_lease;
use crate::job::{After, Progress, Serve, Step};
use crate::protocol::{BarWatchers, Read, Watch, Watched, Watchers, Window};
use crate::tablet::Tablet;

impl Serve for Watch {
    type Answer = Watched;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Watched, After)> {
        let (spans, window) = (vec![Span::Key(self.key.clone())], Window { max_rows: 1, reverse: false });
        let (mut page, after) = Read { spans, at: None, window, under: Vec::new() }.step(tablet, progress)?;
        let may_trust = tablet.bar_at(&self.key).is_none();
        if may_trust {
            tablet.watchers.insert(self.node, tablet.uptime.now());
        }
        Ok((Watched { row: page.rows.pop().map(|(_, row)| row), may_trust }, after))
    }

    fn key(&self) -> Option<&Key> {
        Some(&self.key)
    }
}

impl Serve for BarWatchers {
    type Answer = Watchers;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Watchers, After)> {
        if !tablet.set_bar(Holder::Txn(self.txn), &self.key) {
            return Err(lost_txn_lease().into());
        }
        let now = tablet.uptime.now();
        let known = tablet.watchers.iter().map(|(&node, &at)| (node, now - at)).collect();
        Ok((Watchers { known, others: now }, After::Confirmed))
    }
}
