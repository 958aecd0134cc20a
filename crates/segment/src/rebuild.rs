//! Reading bytes of a shard: from its store, or else from the same bytes of four other shards.

mod patience;

use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_mux::Lane;
use lg_shard::coding::{self, DATA, SHARDS};
use lg_types::{Error, NodeId, Result, error};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub(crate) use self::patience::ScanPatience;
use crate::descriptor::Extent;
use crate::protocol::{Read, Suspect};
use crate::store::{checksum_error, stalled_disk};
use crate::{Fingerprint, Segment, Segments};

/// How often a bulk read asks whether its stores are down or late.
const BULK_POLL: Duration = Duration::from_millis(50);
const STALL_PAUSE: Duration = Duration::from_millis(500);
/// A store that is set aside is asked only if the way round it takes longer than this.
const HEAD_START: Duration = Duration::from_millis(250);
pub const BULK_PATIENCE: Duration = Duration::from_secs(600);
/// A store that answers other lookups is only busy, and a rebuild moves a hundred times a row's bytes. So it
/// gets this many times as long.
const BUSY_STORE_PATIENCE: usize = 32;
/// A lookup fails once its stores are down, and have been silent for this long.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(5);
/// While they are up it is only in line, and waits this many times as long.
const BUSY_LOOKUP_PATIENCE: usize = 12;
/// Without this a long row would always seem late, and the answers that lost each race would pile up on their stores.
const LONG_ROW_PATIENCE: Duration = Duration::from_secs(1);

/// One shard of a segment, and the lane to read it on.
#[derive(Clone, Copy)]
pub(crate) struct Access<'a> {
    segment: &'a Segment,
    position: usize,
    lane: Lane,
}

impl Segment {
    pub(crate) fn access(&self, position: usize, lane: Lane) -> Access<'_> {
        Access { segment: self, position, lane }
    }
}

impl Access<'_> {
    pub fn fingerprint(&self) -> Fingerprint {
        self.segment.fingerprint(self.position)
    }
}

impl Segments {
    /// While `stores` lives, this node's scans go round them, as they do round those that are set aside.
    pub fn shun(&self, stores: &Arc<[NodeId]>) {
        self.scan_patience.shun(stores);
    }

    fn goes_round(&self, store: NodeId, lane: Lane) -> bool {
        self.state(store).is_set_aside() || lane == Lane::Exchange && self.scan_patience.shuns(store)
    }

    /// The checked bytes of ascending extents, end to end.
    ///
    /// On a bulk lane this blocks and computes, so it must be polled off the core thread.
    pub(crate) async fn read(&self, access: Access<'_>, extents: &[Extent]) -> Result<Bytes> {
        let Access { segment, position, .. } = access;
        let direct = || async {
            let bytes = self.read_raw(access, &Extent::ranges(extents)).await?;
            if !Extent::verify(extents, &bytes) {
                self.net.notify(segment.stores[position], Lane::Commit, &Suspect(segment.shard(position)));
                return Err(checksum_error());
            }
            Ok(bytes)
        };
        self.hedge(access, direct, || self.rebuild(access, extents)).await
    }

    /// Asks the shard's store, and starts `rebuild` too if that store is down, fails or is slow.
    pub(crate) async fn hedge<T, D: Future<Output = Result<T>>, F: Future<Output = Result<T>>>(
        &self,
        access @ Access { segment, position, lane }: Access<'_>,
        direct: impl Fn() -> D,
        rebuild: impl FnOnce() -> F,
    ) -> Result<T> {
        let is_long = || segment.files.get(position).is_some_and(|file| file.long_row_bytes().is_some());
        // Boxed, so that the common case does not carry its size.
        let rebuild = || Box::pin(rebuild());
        // A disk that has stalled is only late, since there may be no way round it.
        let (stalled, state) = (Notify::new(), self.state(segment.stores[position]));
        let goes_round = self.goes_round(segment.stores[position], lane);
        let direct = async {
            if goes_round {
                sleep(HEAD_START).await;
            }
            loop {
                let asked = Instant::now();
                match direct().await {
                    Ok(value) if lane == Lane::Commit && !is_long() => {
                        self.lookups.observe(asked.elapsed(), self.config.hedge_after);
                        return Ok(value);
                    }
                    Err(error) if error == stalled_disk() => stalled.notify_one(),
                    result => return result,
                }
                sleep(STALL_PAUSE).await;
            }
        };
        let attempts = async {
            if !state.is_live() {
                return or_else(rebuild().await, direct).await;
            }
            let (mut direct, asked) = (pin!(direct), Instant::now());
            let late = async {
                tokio::select! { biased;
                    () = ready(()), if goes_round => {}
                    () = self.until_late(&segment.stores[position..=position], lane) => {}
                    () = stalled.notified() => {}
                }
                if lane == Lane::Commit && is_long() {
                    sleep(LONG_ROW_PATIENCE).await;
                }
                self.hedges.clone().acquire_owned().await
            };
            let permit = tokio::select! { biased;
                result = &mut direct => return match result {
                    Ok(value) => Ok(value),
                    Err(_) => rebuild().await,
                },
                permit = late => permit,
            };
            let raced = Instant::now();
            match select(direct, rebuild()).await {
                Either::Left((Ok(value), _)) => {
                    if lane == Lane::Commit {
                        // The rebuild's answers still come, through a line about as long, and count until then.
                        tokio::spawn(sleep(asked.elapsed()).map(|()| drop(permit)));
                    }
                    Ok(value)
                }
                Either::Left((Err(_), rebuild)) => rebuild.await,
                Either::Right((result, direct)) => {
                    if lane == Lane::Exchange && result.is_ok() {
                        self.scan_patience.lost_to_rebuild(segment.stores[position], raced.elapsed());
                    }
                    or_else(result, direct).await
                }
            }
        };
        tokio::select! { biased;
            result = attempts => result,
            () = self.until_hopeless(access) => Err(unreadable(segment, "they did not answer")),
        }
    }

    async fn until_hopeless(&self, Access { segment, position, lane }: Access<'_>) {
        if lane != Lane::Commit {
            return sleep(BULK_PATIENCE).await;
        }
        // On a long link, an answer can be seconds behind a load's shards.
        let answers = |&store: &NodeId| self.is_live(store) || !self.is_silent(store, LOOKUP_PATIENCE);
        for _ in 0..BUSY_LOOKUP_PATIENCE {
            sleep(LOOKUP_PATIENCE).await;
            if !answers(&segment.stores[position])
                && segment.stores.iter().filter(|store| answers(store)).count() < DATA
            {
                return;
            }
        }
    }

    fn is_silent(&self, store: NodeId, time: Duration) -> bool {
        self.last_answers.lock().get(&store).is_none_or(|at| at.elapsed() >= time)
    }

    /// Returns when it is time to stop relying on all of `stores`.
    async fn until_late(&self, stores: &[NodeId], lane: Lane) {
        if lane == Lane::Commit {
            sleep(self.lookups.patience(Duration::ZERO)).await;
            for _ in 0..BUSY_STORE_PATIENCE {
                sleep(self.config.hedge_after).await;
                if stores.iter().any(|&store| self.is_silent(store, self.config.hedge_after)) {
                    break;
                }
            }
            return;
        }
        let started = Instant::now();
        let is_late = |store| match lane {
            Lane::Exchange => self.scan_patience.runs_out(store, started.elapsed()),
            // No client waits for upkeep.
            _ => started.elapsed() >= patience::MOST,
        };
        while stores.iter().all(|&store| self.is_live(store) && !is_late(store)) {
            sleep(BULK_POLL).await;
        }
    }

    /// Asks four other stores, and the fifth if one fails or is slow, or the result fails its check.
    pub(crate) async fn rebuild(
        &self,
        access @ Access { segment, position, lane }: Access<'_>,
        extents: &[Extent],
    ) -> Result<Bytes> {
        let ranges = Extent::ranges(extents);
        let mut others: Vec<usize> = (0..SHARDS).filter(|&other| other != position).collect();
        others.sort_by_key(|&other| {
            let store = segment.stores[other];
            (!self.state(store).can_save(), self.goes_round(store, lane))
        });
        let ranges = &ranges;
        let ask = |other, is_again| async move {
            if is_again {
                sleep(STALL_PAUSE).await;
            }
            (other, self.read_padded(Access { position: other, ..access }, ranges).await)
        };
        let mut fifth = others.pop();
        let stores: Vec<NodeId> = others.iter().map(|&other| segment.stores[other]).collect();
        let mut asked: FuturesUnordered<_> = others.into_iter().map(|other| ask(other, false)).collect();
        let mut have: [Option<Bytes>; SHARDS] = Default::default();
        let mut causes = Vec::new();
        loop {
            let answer = tokio::select! { biased;
                answer = asked.next() => answer,
                () = self.until_late(&stores, lane), if fifth.is_some() => None,
            };
            match answer {
                Some((other, Ok(bytes))) => {
                    have[other] = Some(bytes);
                    match self.solve(segment, &have, position, extents) {
                        Some(bytes) => return Ok(bytes),
                        None => continue,
                    }
                }
                Some((other, Err(error))) if error == stalled_disk() => asked.push(ask(other, true)),
                Some((other, Err(error))) => {
                    causes.push(format!("node {}: {}", segment.stores[other], error.message))
                }
                None if fifth.is_none() => {
                    causes.extend((have.iter().flatten().count() >= DATA).then(|| "checksums fail".into()));
                    return Err(unreadable(segment, &causes.join("; ")));
                }
                None => {}
            }
            asked.extend(fifth.take().map(|other| ask(other, false)));
        }
    }

    /// Tries each four of the shards at hand until the result passes its checksums.
    fn solve(
        &self,
        segment: &Segment,
        have: &[Option<Bytes>; SHARDS],
        position: usize,
        extents: &[Extent],
    ) -> Option<Bytes> {
        (0..SHARDS).find_map(|left_out| {
            let shards = std::array::from_fn(|other| have[other].as_deref().filter(|_| other != left_out));
            let is_new = have[left_out].is_some() || left_out == position;
            if !is_new || shards.iter().flatten().count() != DATA {
                return None;
            }
            let bytes =
                coding::rebuild(shards, position).ok().filter(|bytes| Extent::verify(extents, bytes))?;
            if left_out != position {
                self.net.notify(segment.stores[left_out], Lane::Commit, &Suspect(segment.shard(left_out)));
            }
            self.host.meters.reads_rebuilt.add(1);
            Some(bytes.into())
        })
    }

    /// For the code, a short shard goes on with zeros.
    async fn read_padded(
        &self,
        access @ Access { segment, position, .. }: Access<'_>,
        ranges: &[Range<u64>],
    ) -> Result<Bytes> {
        let end = segment.bodies[position].range().end;
        let clipped = ranges.iter().map(|range| range.start..range.end.min(end));
        let clipped: Vec<_> = clipped.filter(|range| !range.is_empty()).collect();
        let bytes = match clipped.is_empty() {
            true => Bytes::new(),
            false => self.read_raw(access, &clipped).await?,
        };
        let mut bytes = Vec::from(bytes);
        bytes.resize(ranges.iter().map(|range| (range.end - range.start) as usize).sum(), 0);
        Ok(bytes.into())
    }

    async fn read_raw(
        &self,
        Access { segment, position, lane }: Access<'_>,
        ranges: &[Range<u64>],
    ) -> Result<Bytes> {
        let (store, shard, asked) = (segment.stores[position], segment.shard(position), Instant::now());
        let bytes = match store == self.host.node && lane != Lane::Commit {
            true => self.store.read_own(shard, ranges).await?,
            false => self.ask(store, lane, &Read { shard, ranges: ranges.to_vec() }).await??,
        };
        if lane == Lane::Exchange {
            self.scan_patience.answered(store, asked.elapsed());
        }
        Ok(bytes)
    }
}

/// If both fail, the rebuild's error says more.
async fn or_else<T>(rebuilt: Result<T>, direct: impl Future<Output = Result<T>>) -> Result<T> {
    match rebuilt {
        Ok(value) => Ok(value),
        Err(error) => direct.await.or(Err(error)),
    }
}

fn unreadable(segment: &Segment, cause: &str) -> Error {
    let stores = segment.stores.map(|store| store.to_string()).join(", ");
    error!(SYSTEM_ERROR, "rows cannot be read: fewer than four of their six shards are available")
        .with_detail(format!("Segment {} is on nodes {stores}; {cause}.", segment.id))
}
