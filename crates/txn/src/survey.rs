//! Finds what a scan must read, with one message to each owner (journal/scans-by-tablets.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lg_rows::{ColumnBounds, Finding, ScanPart, Stretch};
use lg_tablet::protocol::{PlanScan, Survey, SurveyAll};
use lg_types::cluster::{Command, TabletInfo};
use lg_types::{KeyRange, Result, Timestamp};
use tokio::time::timeout;

use crate::route::{Retry, Route};
use crate::snapshot::time_to_spare;
use crate::{Gateway, Snapshot, Table};

/// With more tablets than this for each node, their ceilings cost far more than a change of the map.
const WIDE: usize = 4;

impl Gateway {
    pub async fn plan_scan(
        &self,
        table: Table,
        range: &KeyRange,
        snapshot: &Snapshot,
    ) -> Result<Vec<ScanPart>> {
        let at = snapshot.at_for_scan()?;
        let plan = |part: &KeyRange| PlanScan { ranges: vec![part.clone()], at };
        Ok(self.ask_each(table, range, plan).await?.concat())
    }

    /// What each tablet of `range` has inside `bounds`. A tablet brings its parts if it has at most twice its share of `files`.
    pub async fn survey(
        &self,
        table: Table,
        range: &KeyRange,
        snapshot: &Snapshot,
        bounds: &[ColumnBounds],
        files: usize,
    ) -> Result<Vec<Stretch>> {
        if self.host.active_version() < Survey::SINCE {
            return Ok(vec![Stretch::planned(range.clone(), self.plan_scan(table, range, snapshot).await?)]);
        }
        let (at, bounds) = (snapshot.at_for_scan()?, bounds.to_vec());
        self.cover_if_wide(table, range, at).await;
        let (map, mut by_owner) = (self.control.map(), BTreeMap::<_, Vec<_>>::new());
        for tablet in map.tablets_in(table.id, range) {
            by_owner.entry(tablet.owner.node).or_default().push(tablet);
        }
        let tablets = by_owner.values().map(Vec::len).sum::<usize>();
        let most_files = files.saturating_mul(2) / tablets.max(1);
        let survey =
            Survey { range: range.clone(), at, bounds, most_files, is_covered: at <= map.scan_ceiling };
        let alone = |range: KeyRange| {
            let survey = &survey;
            async move {
                self.ask_each(table, &range, |part| Survey { range: part.clone(), ..survey.clone() }).await
            }
        };
        if tablets <= 1 {
            return alone(range.clone()).await;
        }

        let answers =
            join_all(Vec::from_iter(by_owner.values().map(|own| self.survey_all(table, own, &survey))));
        let (mut stretches, mut unheard) = (Vec::with_capacity(tablets), Vec::new());
        for (own, mut findings) in by_owner.values().zip(answers.await.into_iter().map(Vec::into_iter)) {
            for (tablet, part) in own.iter().filter_map(|own| Some((own, own.range.intersect(range)?))) {
                match findings.next().flatten() {
                    Some(finding) => stretches.push(finding.into_stretch(part, tablet.owner.node)),
                    None => unheard.push(alone(part)),
                }
            }
        }
        // So many may all have one error to tell, such as a new layout.
        if unheard.len() > map.nodes.len() {
            stretches.extend(unheard.swap_remove(0).await?);
        }
        stretches.extend(try_join_all(unheard).await?.into_iter().flatten());
        stretches.sort_unstable_by(|a, b| a.range.start.cmp(&b.range.start));
        Ok(stretches)
    }

    /// Most tablets of a wide scan are cold, and each would save a ceiling on six stores. One in the map does for all.
    async fn cover_if_wide(&self, table: Table, range: &KeyRange, at: Timestamp) {
        let map = self.control.map();
        if at <= map.scan_ceiling {
            return;
        }
        let tablets = map.tablets_in(table.id, range).count();
        if tablets > WIDE * map.nodes.len() {
            // Without a leader, tablets save their own ceilings after all.
            let patience = time_to_spare(&map, tablets) + 4 * self.net.round_trip();
            let _ = timeout(patience, self.control.propose(Command::CoverScan(at))).await;
        }
    }

    /// Empty if their owner did not say. Whatever has gone wrong, asking each tablet finds it out or gets past it.
    async fn survey_all(
        &self,
        table: Table,
        tablets: &[&Arc<TabletInfo>],
        survey: &Survey,
    ) -> Vec<Option<Finding>> {
        let all = SurveyAll {
            tablets: tablets.iter().map(|own| (own.id, own.epoch)).collect(),
            survey: survey.clone(),
        };
        let mut retry = Retry::new(Route::reading(table));
        tokio::select! {
            biased;
            answer = self.attempt(tablets[0], all, &mut retry) => answer.ok().flatten().unwrap_or_default(),
            () = self.atlas.superseded_or_slow(tablets[0]) => Vec::new(),
        }
    }
}
