//! How slow a node's processor, disk and [link](crate::link) have lately been, by its own measure, and how two nodes compare.
//!
//! The first two are timed on work that every node does alike, however many tablets it has. So a node that was set aside can
//! show that it has recovered. See journal/slow-nodes.md.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lg_shard::Disk;
use lg_shard::disk::BLOCK;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::link::LinkPace;
use crate::withheld::Withheld;

/// A node is slow only if this many samples in a row are, so one pause or long sync says nothing.
const SAMPLES: usize = 5;
const BEATS_SAMPLE: Duration = Duration::from_millis(900);
const PROBE_SLOW_DISK_EVERY: Duration = Duration::from_millis(700);
/// Its best sample must be this many times a peer's worst.
const RATIO: u32 = 5;
/// Delays under these do no harm, however quick the others are.
const HARMLESS_LATENESS: Duration = Duration::from_millis(12);
const HARMLESS_PROBE: Duration = Duration::from_millis(40);
/// A thread that runs for over one part in this many is late through its own work, which would follow its tablets.
const BUSY_PART: u32 = 5;
/// Of the late samples in a row, up to this many are put down to a passing wait if other threads run on time.
const EXCUSABLE_SAMPLES: u32 = 3;
const STALLED: Duration = Duration::from_secs(5);
/// In a directory that never changes, so that its sync waits for no other file.
const PROBE_FILE: &str = "pace/probe";
const PROBE_SOUND_DISK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// How late it wakes for its beats. `best` counts only waits for a processor.
    pub lateness: Delays,
    /// How long a block takes to write, sync and read back.
    pub disk: Delays,
    /// Beats leave these two out. The leader asks for them when it judges.
    #[serde(skip)]
    pub link: LinkPace,
    #[serde(skip)]
    pub withheld: Withheld,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    pub best: Duration,
    pub worst: Duration,
}

impl Delays {
    pub fn is_far_behind(self, peer: Delays, harmless: Duration) -> bool {
        self.best > harmless.max(RATIO * peer.worst)
    }

    pub fn keeps_up_with(self, peer: Delays, harmless: Duration) -> bool {
        self.worst <= harmless.max(2 * peer.worst)
    }
}

impl Pace {
    pub fn is_far_behind(&self, peer: &Pace) -> bool {
        self.beside(peer).any(|(own, peer, harmless)| own.is_far_behind(peer, harmless))
            || self.link.is_far_behind(&peer.link)
            || self.withheld.is_far_behind(&peer.withheld)
    }

    /// Far from the opposite of [`Pace::is_far_behind`], so that a node between the two stays as it is.
    pub fn keeps_up_with(&self, peer: &Pace) -> bool {
        self.beside(peer).all(|(own, peer, harmless)| own.keeps_up_with(peer, harmless))
            && self.link.keeps_up_with(&peer.link)
            && self.withheld.keeps_up_with(&peer.withheld)
    }

    pub fn has_stalled(&self) -> bool {
        self.disk.worst >= STALLED && self.disk.best > HARMLESS_PROBE
    }

    pub fn is_disk_moving(&self) -> bool {
        self.disk.worst < STALLED / 2
    }

    fn beside(&self, peer: &Pace) -> impl Iterator<Item = (Delays, Delays, Duration)> {
        [(self.lateness, peer.lateness, HARMLESS_LATENESS), (self.disk, peer.disk, HARMLESS_PROBE)]
            .into_iter()
    }
}

impl std::fmt::Display for Pace {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [late, disk] = [self.lateness, self.disk].map(|delays| delays.worst.as_millis());
        let (queue, lost) = (self.link.longest_queue().as_millis(), self.withheld.percent());
        write!(
            f,
            "it runs up to {late} ms late and loses up to {lost}% of its time, its disk takes up to {disk} ms, and its link queues for up to {queue} ms"
        )
    }
}

#[derive(Default)]
pub struct PaceMeter {
    beats: Mutex<Beats>,
    probes: Mutex<Samples<Duration>>,
}

#[derive(Default)]
struct Beats {
    /// When the present sample began, and how long the thread had run by then.
    began: Option<(Instant, Duration)>,
    count: u32,
    total_lateness: Duration,
    /// After a late sample, how much time a thread without work has kept. If that is prompt, the node has processor
    /// time, and only the beats' thread waits: for a lock, or behind its own work on a crowded core.
    sleeper: Option<Box<dyn Fn() -> Duration + Send>>,
    late_in_a_row: u32,
    late: Samples<Duration>,
    starved: Samples<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(bound(serialize = "[T; N]: Serialize", deserialize = "[T; N]: Deserialize<'de>"))]
pub struct Samples<T, const N: usize = SAMPLES>([T; N]);

impl<T: Copy + Default, const N: usize> Default for Samples<T, N> {
    fn default() -> Self {
        Samples([T::default(); N])
    }
}

impl<T: Copy + Ord, const N: usize> Samples<T, N> {
    pub fn add(&mut self, sample: T) {
        self.0.rotate_right(1);
        self.0[0] = sample;
    }

    pub fn latest(&self) -> T {
        self.0[0]
    }

    pub fn least(&self) -> T {
        self.0.into_iter().fold(self.0[0], T::min)
    }

    pub fn most(&self) -> T {
        self.0.into_iter().fold(self.0[0], T::max)
    }
}

impl<const N: usize> Samples<Duration, N> {
    pub fn delays(&self) -> Delays {
        Delays { best: self.least(), worst: self.most() }
    }
}

impl PaceMeter {
    pub fn read(&self) -> Pace {
        let beats = self.beats.lock();
        let lateness = Delays { best: beats.starved.delays().best, worst: beats.late.delays().worst };
        Pace { lateness, disk: self.probes.lock().delays(), ..Pace::default() }
    }

    /// `run_time` is how long the calling thread has run.
    pub fn woke<S: Fn() -> Duration + Send + 'static>(
        &self,
        late: Duration,
        now: Instant,
        run_time: impl Fn() -> Duration,
        start_sleeper: impl FnOnce() -> S,
    ) {
        let beats = &mut *self.beats.lock();
        let (began, had_run) = *beats.began.get_or_insert_with(|| (now, run_time()));
        (beats.count, beats.total_lateness) = (beats.count + 1, beats.total_lateness + late);
        if now - began >= BEATS_SAMPLE {
            let (mean, has_run) = (beats.total_lateness / beats.count, run_time());
            let is_busy = has_run.saturating_sub(had_run) > (now - began) / BUSY_PART;
            let has_cores = beats.sleeper.take().is_some_and(|kept| kept() > (now - began) * 2 / 3);
            beats.late_in_a_row =
                if mean > HARMLESS_LATENESS && !is_busy { beats.late_in_a_row + 1 } else { 0 };
            if (1..EXCUSABLE_SAMPLES).contains(&beats.late_in_a_row) {
                beats.sleeper = Some(Box::new(start_sleeper()));
            }
            beats.late.add(mean);
            beats.starved.add(if is_busy || has_cores { Duration::ZERO } else { mean });
            (beats.began, beats.count, beats.total_lateness) = (Some((now, has_run)), 0, Duration::ZERO);
        }
    }

    pub async fn probe_forever(self: Arc<Self>, disk: Arc<dyn Disk>) {
        loop {
            let is_sound = self.read().disk.worst <= HARMLESS_PROBE;
            sleep(if is_sound { PROBE_SOUND_DISK_EVERY } else { PROBE_SLOW_DISK_EVERY }).await;
            // On a thread of its own, or a busy core thread would pass for a slow disk.
            let (asked, mut probe) =
                (Instant::now(), pin!(disk.host(Box::pin(self.clone().probe(disk.clone())))));
            while timeout(PROBE_SLOW_DISK_EVERY, &mut probe).await.is_err() {
                self.probes.lock().add(asked.elapsed());
            }
        }
    }

    /// Its failures are left to the journals.
    async fn probe(self: Arc<Self>, disk: Arc<dyn Disk>) -> std::io::Result<()> {
        let began = Instant::now();
        let steps = async {
            disk.write(PROBE_FILE, 0, vec![0; BLOCK].into()).await?;
            disk.sync(PROBE_FILE).await?;
            disk.reread(PROBE_FILE).await.map(drop)
        };
        let outcome = steps.await;
        self.probes.lock().add(began.elapsed());
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds of beats, on a thread that runs for `percent` of the time. A sleeper keeps `kept` of each sample.
    fn is_slow(percent: u32, kept: Duration, millis_late: impl Fn(u32) -> u64) -> bool {
        let (meter, start, mut passed) = (PaceMeter::default(), Instant::now(), Duration::ZERO);
        (0..80).any(|beat| {
            let late = Duration::from_millis(millis_late(beat));
            passed += late.max(Duration::from_millis(125));
            meter.woke(late, start + passed, || passed * percent / 100, || move || kept);
            meter.read().is_far_behind(&Pace::default())
        })
    }

    #[test]
    fn a_node_is_slow_if_it_is_starved_and_not_if_it_is_busy_or_was_paused() {
        assert!(is_slow(10, BEATS_SAMPLE / 4, |beat| u64::from(beat % 4) * 25));
        assert!(!is_slow(60, Duration::ZERO, |_| 100));
        assert!(!is_slow(1, Duration::ZERO, |beat| if (20..23).contains(&beat) { 8000 } else { 1 }));
    }

    #[test]
    fn a_wait_of_only_one_thread_must_last_longer() {
        let for_seven_seconds = |beat| if beat < 56 { 100 } else { 1 };
        assert!(is_slow(5, Duration::ZERO, for_seven_seconds));
        assert!(!is_slow(5, BEATS_SAMPLE, for_seven_seconds));
        assert!(is_slow(5, BEATS_SAMPLE, |_| 100));
    }
}
