//! What a starting store makes of forged frames and bad sectors.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Host, NodeId};
use tokio::sync::watch;

use super::*;
use crate::journal::Queue;
use crate::ring::{DIR, Found, Ring};
use crate::scrub::Scrubber;
use crate::{Disk, MemoryDisk};

const FILE_BYTES: usize = 16 * BLOCK;
const SALT: u64 = 7;
const USED: &str = "journal/000000";
const SPARE: &str = "journal/000001";

fn host() -> Arc<Host> {
    Host::simulated(NodeId(1), Duration::from_secs(1_800_000_000), 1)
}

/// Two blocks long.
fn frame(salt: u64, number: u64) -> Frame {
    let mut queue = Queue::new(salt, number - 1, 1, FILE_BYTES);
    queue.push(&vec![1u8; BLOCK]);
    queue.pop().unwrap()
}

fn of_version(version: u8, frame: Frame) -> Bytes {
    let mut blocks = frame.blocks.to_vec();
    blocks[12] = version;
    let checksum = crc32fast::hash(&blocks[8..40 + frame.entries().len()]);
    blocks[4..8].copy_from_slice(&checksum.to_le_bytes());
    blocks.into()
}

/// Frames 1 to 3 in the first six blocks of one file, and a spare.
async fn journal() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    for name in [USED, SPARE] {
        put(&disk, name, 0, vec![0; FILE_BYTES].into()).await;
    }
    for number in 1..=3 {
        put(&disk, USED, 2 * (number - 1), frame(SALT, number).blocks).await;
    }
    disk
}

async fn put(disk: &MemoryDisk, name: &str, block: u64, data: Bytes) {
    disk.overwrite(name, block * BLOCK as u64, data).await.unwrap();
}

async fn open(disk: &Arc<MemoryDisk>) -> io::Result<(Ring, Found)> {
    Ring::open(&host(), disk.clone(), FILE_BYTES).await
}

/// The frames that a start finds, and whether it counts as lost.
async fn found(disk: &Arc<MemoryDisk>) -> (Vec<u64>, bool) {
    let (_, found) = open(disk).await.unwrap();
    (found.frames.iter().map(|frame| frame.number).collect(), found.damaged)
}

async fn names(disk: &MemoryDisk) -> Vec<String> {
    disk.list(DIR).await.unwrap().iter().map(|file| format!("{DIR}/{}", file.name)).collect()
}

fn scrubber(disk: &Arc<MemoryDisk>, spares: watch::Sender<crate::ring::Spares>) -> Scrubber {
    Scrubber { host: host(), disk: disk.clone(), spares, salt: SALT }
}

#[tokio::test(start_paused = true)]
async fn a_clients_bytes_pass_for_no_frame_of_any_version() {
    for version in [1, 2, 4, 99] {
        let disk = journal().await;
        put(&disk, USED, 8, of_version(version, frame(0, 9))).await;
        put(&disk, SPARE, 1, of_version(version, frame(0, 9))).await;
        assert_eq!(found(&disk).await, (vec![1, 2, 3], false));
        assert!(scrubber(&disk, open(&disk).await.unwrap().0.spares()).is_whole(|| 1..=3).await);

        // Now the forgery is the first whole frame of any file.
        put(&disk, USED, 1, vec![9; BLOCK].into()).await;
        assert_eq!(found(&disk).await, (vec![2, 3], true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_true_frame_of_a_later_version_stops_the_start() {
    for (name, block, salt) in [(USED, 6, SALT), (SPARE, 0, SALT + 1)] {
        let disk = journal().await;
        put(&disk, name, block, of_version(99, frame(salt, 4))).await;
        assert!(open(&disk).await.err().unwrap().to_string().contains("format 99"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_is_a_loss_only_where_a_needed_frame_may_be() {
    let cases: [(_, _, &[u64], _); 7] = [
        (SPARE, 8, &[1, 2, 3], false),
        (USED, 7, &[1, 2, 3], false),
        (USED, 0, &[2, 3], true),
        (USED, 3, &[1, 3], true),
        // The newest frame's second block, and the two places where a newer one would begin.
        (USED, 5, &[1, 2], true),
        (USED, 6, &[1, 2, 3], true),
        (SPARE, 0, &[1, 2, 3], true),
    ];
    for (name, block, frames, is_lost) in cases {
        let disk = journal().await;
        disk.spoil(name, block * BLOCK + 600);
        assert_eq!(found(&disk).await, (frames.to_vec(), is_lost), "block {block} of {name}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_frame_is_written_to_a_file_with_a_bad_sector() {
    for name in [USED, SPARE] {
        let disk = journal().await;
        disk.spoil(name, 7 * BLOCK);
        let (mut ring, _) = open(&disk).await.unwrap();
        tokio::spawn(ring.keep_spares());
        ring.remove_unfinished().await.unwrap();
        assert!(names(&disk).await.contains(&name.to_owned()), "it shows any loss until a frame does");
        for number in 4..=20 {
            ring.write(frame(SALT, number)).await.unwrap();
        }
        assert_eq!(found(&disk).await, ((1..=20).collect(), false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_scrub_gives_up_a_spare_that_cannot_be_read() {
    let disk = journal().await;
    let (ring, _) = open(&disk).await.unwrap();
    disk.spoil(SPARE, 0);
    assert!(scrubber(&disk, ring.spares()).is_whole(|| 1..=3).await);
    assert_eq!(found(&disk).await, (vec![1, 2, 3], false));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fails_as_a_whole_stops_the_start_and_loses_nothing() {
    let disk = journal().await;
    disk.set_unreadable(true);
    assert!(open(&disk).await.is_err() && crate::disk::salvage(&*disk, USED).await.is_err());
    disk.set_unreadable(false);
    assert_eq!(found(&disk).await, (vec![1, 2, 3], false));
}

#[tokio::test(start_paused = true)]
async fn a_start_builds_on_no_frame_that_only_the_cache_has() {
    let disk = journal().await;
    disk.put_in_cache(USED, 6 * BLOCK, frame(SALT, 4).blocks);
    let (mut ring, first) = open(&disk).await.unwrap();
    ring.write(frame(SALT, first.frames.last().unwrap().number + 1)).await.unwrap();
    disk.crash();
    assert_eq!(found(&disk).await, (vec![1, 2, 3, 4], false));
}
