//! A tablet's side of feeds and archives. Readers only ask, so the owner knows nothing of them, and never waits for one.

use lg_log::Lsn;
use lg_rows::ChangePlan;
use lg_types::{Span, Timestamp};

use crate::job::{After, Progress, Serve, Step};
use crate::protocol::{KeepChanges, PAGE_BYTES, PlanChanges};
use crate::record::Entry;
use crate::saving::Effect;
use crate::tablet::Tablet;

impl Serve for KeepChanges {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let now = tablet.issue()?;
        // A late copy may find rows.
        let is_blank = self.is_new && tablet.rows.manifest().revision == 0 && tablet.rows.is_flushed();
        if tablet.rows.keep_changes(self.retention, self.chosen, if is_blank { Timestamp::MIN } else { now })
        {
            tablet.log_manifest();
        }
        Ok(((), After::Settled))
    }
}

impl Serve for PlanChanges {
    type Answer = ChangePlan;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(ChangePlan, After)> {
        let spans = [Span::Range(self.range.clone())];
        tablet.check_inside(spans.iter())?;
        tablet.fix_snapshot(self.until, &spans)?;
        let bytes = PAGE_BYTES.min(self.bytes as usize);
        Ok((tablet.rows.plan_changes(&self.range, &self.from, self.until, bytes)?, After::Confirmed))
    }
}

impl Tablet {
    /// After a change to it that flushed nothing.
    pub fn log_manifest(&mut self) {
        let manifest = self.rows.manifest();
        self.saving.then(Effect::Manifest(manifest.revision));
        self.log(Entry::Segments { manifest, flushed: Lsn::default() });
    }
}
