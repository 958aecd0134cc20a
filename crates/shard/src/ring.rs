//! The journal's files. Each is filled with zeros ahead of time and then reused, so that a commit
//! overwrites blocks and never waits for the file system's own journal.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lg_types::Host;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Disk;
use crate::disk::{BLOCK, salvage};
use crate::journal::Frame;
use crate::scan::Scanned;

pub(crate) const DIR: &str = "journal";
const FULL_RETRY: Duration = Duration::from_millis(250);
/// Free files beyond this many are deleted, slowly.
const KEPT_SPARES: usize = 4;
/// Tails grow and shrink all the time, so a surplus stays until it has lasted this long.
const SURPLUS_TERM: Duration = Duration::from_secs(10);
const SHRINK_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Ring {
    disk: Arc<dyn Disk>,
    file_bytes: usize,
    /// Oldest first. The last is being written.
    used: VecDeque<UsedFile>,
    /// Files that an earlier run was still filling with zeros.
    unfinished: Vec<String>,
    /// Where the next frame goes.
    offset: usize,
    /// Files that end at or before this frame may be damaged or gone, so they are not used again.
    pub suspect_through: u64,
    spares: watch::Sender<Spares>,
}

struct UsedFile {
    name: String,
    last_frame: u64,
}

#[derive(Default)]
pub(crate) struct Spares {
    names: Vec<String>,
    next_number: u64,
    no_space: bool,
    /// A frame found no room in a file that was ready for it, as where the file system copies on write.
    is_stuck: bool,
}

impl Spares {
    /// Whether it was a spare, which it is no longer.
    pub fn retire(&mut self, name: &str) -> bool {
        self.names.extract_if(.., |spare| spare == name).count() > 0
    }

    /// The journal has no file to go on to and cannot make one, or cannot write to the one that it has.
    pub fn is_full(&self) -> bool {
        self.no_space && self.names.is_empty() || self.is_stuck
    }
}

/// What an earlier run left.
pub(crate) struct Found {
    /// The needed frames, in order.
    pub frames: Vec<Frame>,
    /// A frame is missing before the last, or one after it may be unreadable. A torn write can only cost the last one.
    pub damaged: bool,
}

impl Ring {
    pub async fn open(host: &Host, disk: Arc<dyn Disk>, file_bytes: usize) -> io::Result<(Ring, Found)> {
        let (mut names, mut contents, mut spares) = (Vec::new(), Vec::new(), Spares::default());
        for file in disk.list(DIR).await? {
            let Ok(number) = file.name.parse::<u64>() else { continue };
            spares.next_number = spares.next_number.max(number + 1);
            let name = format!("{DIR}/{}", file.name);
            contents.push(salvage(&*disk, &name).await?);
            names.push(name);
        }
        let files = host.blocking(move || Scanned::all(contents)).await?;
        let all = || files.iter().flat_map(|file| &file.frames).map(|(_, frame)| frame);
        let newest = all().max_by_key(|frame| frame.number);
        let (oldest, last) = newest.map_or((1, 0), |last| (last.oldest, last.number));

        let (mut used, mut unfinished, mut frames) = (Vec::new(), Vec::new(), Vec::new());
        let (mut offset, mut may_hide_next) = (file_bytes, false);
        for (name, file) in names.into_iter().zip(&files) {
            let needed = || file.frames.iter().filter(|(_, frame)| frame.number >= oldest);
            match needed().max_by_key(|(_, frame)| frame.number) {
                Some((start, frame)) => {
                    used.push(UsedFile { name, last_frame: frame.number });
                    if frame.number == last {
                        let end = start + frame.blocks.len();
                        may_hide_next |= file.may_hide(last + 1, end);
                        // Goes on in the same file, so that a restart needs no free space.
                        offset = if file.is_readable() { end } else { file_bytes };
                    }
                }
                // It is deleted after the first write, which records any loss.
                None if !file.is_readable() => {
                    used.push(UsedFile { name, last_frame: 0 });
                    may_hide_next |= file.may_hide(last + 1, 0);
                }
                None if file.len() >= file_bytes => spares.names.push(name),
                None => unfinished.push(name),
            }
            frames.extend(needed().map(|(_, frame)| frame.clone()));
        }
        used.sort_by_key(|file| file.last_frame);
        frames.sort_by_key(|frame| frame.number);
        let damaged = may_hide_next || !frames.iter().map(|frame| frame.number).eq(oldest..=last);
        let ring = Ring {
            disk,
            file_bytes,
            used: used.into(),
            unfinished,
            offset,
            suspect_through: 0,
            spares: watch::Sender::new(spares),
        };
        Ok((ring, Found { frames, damaged }))
    }

    pub async fn remove_unfinished(&mut self) -> io::Result<()> {
        for name in std::mem::take(&mut self.unfinished) {
            self.disk.remove(&name).await?;
        }
        Ok(())
    }

    pub fn spares(&self) -> watch::Sender<Spares> {
        self.spares.clone()
    }

    /// If the files are much larger than what is needed of them, the last frame of the oldest.
    /// At three to one, at most a third of what is written is a copy.
    pub fn frame_to_release(&self, needed_bytes: usize) -> Option<u64> {
        (self.used.len() > 4 + 3 * needed_bytes / self.file_bytes).then(|| self.used[0].last_frame)
    }

    /// Whether one block can be written without waiting for space.
    pub async fn make_room(&self) -> io::Result<bool> {
        let has_room = || self.offset + BLOCK <= self.file_bytes || !self.spares.borrow().names.is_empty();
        if !has_room() {
            create_spare(&*self.disk, self.zeros(), &self.spares).await?;
        }
        Ok(has_room())
    }

    /// Returns once the frame is durable. On a full disk it waits.
    pub async fn write(&mut self, frame: Frame) -> io::Result<()> {
        if !self.try_write(&frame).await? {
            self.spares.send_modify(|spares| spares.is_stuck = true);
            while !self.try_write(&frame).await? {
                sleep(FULL_RETRY).await;
            }
            self.spares.send_modify(|spares| spares.is_stuck = false);
        }
        Ok(())
    }

    /// Whether there was room in its file. If not, the same frame must be the next to be written.
    pub async fn try_write(&mut self, frame: &Frame) -> io::Result<bool> {
        let has_its_file = self.used.back().is_some_and(|file| file.last_frame == frame.number);
        let is_suspect = self.used.back().is_some_and(|file| file.last_frame <= self.suspect_through);
        let can_leave = || !self.spares.borrow().names.is_empty();
        if !has_its_file && (self.offset + frame.blocks.len() > self.file_bytes || is_suspect && can_leave())
        {
            let _ = self.spares.subscribe().wait_for(|spares| !spares.names.is_empty()).await;
            let Some(name) = take_spare(&self.spares) else { return Box::pin(self.try_write(frame)).await };
            self.used.push_back(UsedFile { name, last_frame: frame.number });
            self.offset = 0;
        }
        let file = self.used.back_mut().expect("a file is being written");
        let (offset, len) = (self.offset as u64, frame.blocks.len());
        let grows = len > self.file_bytes;
        let write = if grows { Disk::write } else { Disk::overwrite };
        if !has_room(write(&*self.disk, &file.name, offset, frame.blocks.clone()).await)? {
            return Ok(false);
        }
        if grows {
            self.disk.sync(&file.name).await?;
        }
        (file.last_frame, self.offset) = (frame.number, self.offset + len);
        while let Some(file) = self.used.pop_front_if(|file| file.last_frame < frame.oldest) {
            if file.last_frame <= self.suspect_through {
                self.disk.remove(&file.name).await?;
            } else {
                self.spares.send_modify(|spares| spares.names.push(file.name));
            }
        }
        Ok(true)
    }

    fn zeros(&self) -> Bytes {
        vec![0; self.file_bytes].into()
    }

    /// Keeps a file ready for [`Ring::write`], and deletes a surplus. It ends only if the disk fails.
    pub fn keep_spares(&self) -> impl Future<Output = io::Result<()>> + use<> {
        // Made once, since this task is on the core thread and a growing journal takes dozens of files a second.
        let (disk, zeros, spares) = (self.disk.clone(), self.zeros(), self.spares.clone());
        async move {
            loop {
                let _ = spares
                    .subscribe()
                    .wait_for(|spares| !(1..=KEPT_SPARES).contains(&spares.names.len()))
                    .await;
                if spares.borrow().names.is_empty() {
                    create_spare(&*disk, zeros.clone(), &spares).await?;
                    continue;
                }
                remove_surplus(&*disk, &spares).await?;
            }
        }
    }
}

async fn create_spare(disk: &dyn Disk, zeros: Bytes, spares: &watch::Sender<Spares>) -> io::Result<()> {
    let name = format!("{DIR}/{:06}", spares.borrow().next_number);
    if has_room(disk.write(&name, 0, zeros).await)? {
        disk.sync(&name).await?;
        spares.send_modify(|spares| {
            spares.names.push(name);
            spares.next_number += 1;
            spares.no_space = false;
        });
    } else {
        spares.send_modify(|spares| spares.no_space = true);
        sleep(FULL_RETRY).await;
    }
    Ok(())
}

/// Returns as soon as there is none, since a busy journal takes dozens of files a second.
async fn remove_surplus(disk: &dyn Disk, spares: &watch::Sender<Spares>) -> io::Result<()> {
    let is_short_of_space = disk.is_nearly_full().await.unwrap_or(true);
    let mut pause = if is_short_of_space { SHRINK_PAUSE } else { SURPLUS_TERM };
    let mut changes = spares.subscribe();
    while timeout(pause, changes.wait_for(|spares| spares.names.len() <= KEPT_SPARES)).await.is_err() {
        if let Some(name) = take_spare(spares) {
            disk.remove(&name).await?;
        }
        pause = SHRINK_PAUSE;
    }
    Ok(())
}

fn take_spare(spares: &watch::Sender<Spares>) -> Option<String> {
    let mut name = None;
    spares.send_modify(|spares| name = spares.names.pop());
    name
}

fn has_room(written: io::Result<()>) -> io::Result<bool> {
    match written {
        Err(error) if error.kind() == ErrorKind::StorageFull => Ok(false),
        other => other.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;

    use super::*;
    use crate::MemoryDisk;
    use crate::journal::Queue;

    #[tokio::test(start_paused = true)]
    async fn a_frame_waits_in_its_file_while_a_disk_that_copies_on_write_is_full() {
        let (host, disk) = (Host::simulated(NodeId(1), Duration::ZERO, 1), MemoryDisk::new(1));
        disk.copy_on_write();
        let (mut ring, _) = Ring::open(&host, disk.clone(), 2 * BLOCK).await.unwrap();
        tokio::spawn(ring.keep_spares());
        let (mut queue, spares) = (Queue::new(7, 0, 1, BLOCK), ring.spares());
        // The first of a file, a later one, and one that is larger than a file.
        for bytes in [1, 1, 3 * BLOCK] {
            sleep(Duration::from_secs(1)).await;
            disk.set_full(true);
            queue.push(&"x".repeat(bytes));
            let free = async {
                sleep(Duration::from_secs(10)).await;
                assert!(spares.borrow().is_full());
                disk.set_full(false);
            };
            tokio::join!(ring.write(queue.pop().unwrap()), free).0.unwrap();
            assert!(!spares.borrow().is_stuck);
        }
        assert_eq!(ring.used.len(), 2);
        disk.crash();
        let (_, found) = Ring::open(&host, disk, 2 * BLOCK).await.unwrap();
        assert_eq!((found.frames.len(), found.damaged), (3, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_journal_keeps_its_files_and_an_idle_one_gives_them_up() {
        let (host, disk) = (Host::simulated(NodeId(1), Duration::ZERO, 1), MemoryDisk::new(1));
        let (mut ring, _) = Ring::open(&host, disk.clone(), BLOCK).await.unwrap();
        tokio::spawn(ring.keep_spares());
        let mut queue = Queue::new(7, 0, 1, BLOCK);
        for frame in 1..=600 {
            queue.push(&"an entry");
            if frame % 60 == 0 {
                queue.release_through(frame - 1);
            }
            ring.write(queue.pop().unwrap()).await.unwrap();
            sleep(Duration::from_millis(30)).await;
        }
        let made = ring.spares.borrow().next_number;
        assert!(made < 65, "{made} files were made");
        sleep(Duration::from_secs(60)).await;
        assert_eq!(disk.list(DIR).await.unwrap().len(), 1 + KEPT_SPARES);
    }
}
