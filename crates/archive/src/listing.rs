//! Finds rounds and folds by their times. It lists only the folders of the hours that it is asked about, and each once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lg_types::{Result, Timestamp, error};
use parking_lot::Mutex;

use crate::layout::{HOURS, Name, Period, ROUNDS, in_hour, start_of};
use crate::rounds::ROUNDS_AT_ONCE;
use crate::sealed::unseal;
use crate::{Archive, Round};

/// Those that an archive had when it was listed, and perhaps some later ones.
pub struct Rounds<'a> {
    pub(crate) archive: &'a Archive,
    id: &'a str,
    /// The start of each that has a folder.
    hours: BTreeSet<Timestamp>,
    listed: Mutex<BTreeMap<String, Arc<BTreeSet<Name>>>>,
}

impl<'a> Rounds<'a> {
    pub async fn list(archive: &'a Archive, id: &'a str) -> Result<Rounds<'a>> {
        let hours = archive.folders(HOURS).await?.iter().filter_map(|folder| start_of(folder)).collect();
        Ok(Rounds { archive, id, hours, listed: Mutex::default() })
    }

    pub(crate) async fn listed_again(&self) -> Result<Rounds<'a>> {
        Rounds::list(self.archive, self.id).await
    }

    pub fn hours(&self) -> &BTreeSet<Timestamp> {
        &self.hours
    }

    pub(crate) async fn names(&self, folder: &str) -> Result<Arc<BTreeSet<Name>>> {
        if let Some(names) = self.listed.lock().get(folder) {
            return Ok(names.clone());
        }
        let names =
            self.archive.list(folder).try_filter_map(|(path, _)| ready(Ok(Name::parse(folder, &path))));
        let names = Arc::new(names.try_collect().await?);
        Ok(self.listed.lock().entry(folder.into()).or_insert(names).clone())
    }

    pub(crate) fn forget(&self, folder: &str) {
        self.listed.lock().remove(folder);
    }

    /// The latest start up to `at`.
    pub(crate) async fn last_by(&self, at: Timestamp) -> Result<Option<Timestamp>> {
        let find =
            |names: Arc<BTreeSet<Name>>| names.range(..=Name::round(at)).next_back().map(|own| own.after);
        let mut best = find(self.names(ROUNDS).await?);
        for &hour in self.hours.range(..=at).rev() {
            if best >= Some(Period::Hour.around(hour).end) {
                break;
            }
            best = best.max(find(self.names(&in_hour(ROUNDS, hour)).await?));
        }
        Ok(best)
    }

    pub(crate) async fn last_before(&self, at: Timestamp) -> Result<Option<Timestamp>> {
        let Some(at) = at.0.checked_sub(1) else { return Ok(None) };
        self.last_by(Timestamp(at)).await
    }

    /// The earliest start from `at` on.
    pub(crate) async fn first_from(&self, at: Timestamp) -> Result<Option<Timestamp>> {
        let find = |names: Arc<BTreeSet<Name>>| names.range(Name::round(at)..).next().map(|own| own.after);
        let mut best = find(self.names(ROUNDS).await?);
        for &hour in self.hours.range(Period::Hour.around(at).start..) {
            if best.is_some_and(|best| best < hour) {
                break;
            }
            best = best.into_iter().chain(find(self.names(&in_hour(ROUNDS, hour)).await?)).min();
        }
        Ok(best)
    }

    pub(crate) async fn first_after(&self, at: Timestamp) -> Result<Option<Timestamp>> {
        let Some(at) = at.0.checked_add(1) else { return Ok(None) };
        self.first_from(Timestamp(at)).await
    }

    /// The folder and name of each round, or else of each fold, in order.
    pub(crate) async fn all(&self, kind: &str) -> Result<Vec<(Name, Arc<str>)>> {
        let folders = self.hours.iter().map(|&hour| in_hour(kind, hour)).chain([kind.into()]);
        let lists = Vec::from_iter(folders.map(Arc::<str>::from).map(|folder| async move {
            self.names(&folder)
                .await
                .map(|names| Vec::from_iter(names.iter().map(|&name| (name, folder.clone()))))
        }));
        let mut all = stream::iter(lists).buffer_unordered(ROUNDS_AT_ONCE).try_concat().await?;
        all.sort();
        Ok(all)
    }

    async fn folder_of(&self, start: Timestamp) -> Result<String> {
        let is_outside = self.names(ROUNDS).await?.contains(&Name::round(start));
        Ok(if is_outside { ROUNDS.into() } else { in_hour(ROUNDS, start) })
    }

    pub(crate) async fn read(&self, start: Timestamp) -> Result<Round> {
        self.read_in(&self.folder_of(start).await?, Name::round(start)).await
    }

    pub(crate) async fn read_in(&self, folder: &str, name: Name) -> Result<Round> {
        self.archive.round(self.id, folder, name).await
    }

    /// The folders and names on the way from `first` to `until`, with the first of the `folds` wherever one ends by then.
    /// The last may start after `until`, if none has that time.
    pub(crate) fn steps<'b>(
        &'b self,
        first: Timestamp,
        until: Timestamp,
        folds: &'b [Period],
    ) -> BoxStream<'b, Result<(String, Name)>> {
        let step = move |at: Option<Timestamp>| async move {
            let Some(at) = at else { return Ok(None) };
            for folder in folds.iter().filter(|_| at < until).map(|period| period.folds(at)) {
                let fitting = Name { after: at, until: Some(at) }..=Name { after: at, until: Some(until) };
                if let Some(&fold) =
                    self.names(&folder).await?.range(fitting).rfind(|own| own.until > Some(at))
                {
                    return Ok(Some(((folder, fold), fold.until.filter(|&end| end < until))));
                }
            }
            let Some(start) = self.first_from(at).await? else { return Ok(None) };
            let next = self.first_after(start).await?.filter(|_| start < until);
            Ok(Some(((self.folder_of(start).await?, Name::round(start)), next)))
        };
        stream::try_unfold(Some(first), step).boxed()
    }
}

impl Archive {
    pub(crate) async fn round(&self, id: &str, folder: &str, name: Name) -> Result<Round> {
        let path = name.path(folder);
        let round: Round = unseal(&path, &self.get(&path).await?.unwrap_or_default())?;
        if round.archive != id
            || round.after.at != name.after
            || name.until.is_some_and(|end| end != round.until.at)
        {
            return Err(error!(DATA_CORRUPTED, "the archive's file {path} belongs elsewhere"));
        }
        Ok(round)
    }
}
