//! What keeps the files that a restart depends on: scrubs of the journals, and syncs of new directories.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use crate::common::{Cluster, PROGRAM};
use crate::queries::lines;

/// Spoils every frame of the store's journal, and the first record of control's.
fn rot(node_dir: &Path) {
    let frames = fs::read_dir(node_dir.join("journal")).unwrap().map(|entry| entry.unwrap().path());
    for path in frames.chain([node_dir.join("control/journal")]) {
        let file = fs::File::options().write(true).open(path).unwrap();
        for offset in (4..file.metadata().unwrap().len()).step_by(4096) {
            file.write_all_at(b"rot", offset).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rotten_journals_are_repaired_in_time_for_two_more_losses() {
    let cluster = Cluster::start_with(6, &[]);
    let client = cluster.connect(1).await;
    let rows = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50)";
    client.batch_execute(rows).await.unwrap();
    cluster.wait_until_healthy();
    [1, 2, 3].iter().for_each(|&node| rot(&cluster.node_dir(node)));
    cluster.wait_for("the repairs", |status| {
        let is_repaired = |node| {
            let told = format!("node {node} has repaired a damaged journal");
            status["notes"].to_string().contains(&told)
                && cluster.log(node).matches("was damaged").count() == 2
        };
        status["healthy"] == true && [1, 2, 3].into_iter().all(is_repaired)
    });
    assert!(!cluster.log(4).contains("damaged"));

    cluster.kill_all();
    [4, 5].into_iter().for_each(|node| cluster.wipe(node));
    cluster.up();
    cluster.wait_until_healthy();
    assert_eq!(lines(&cluster.connect(6).await, "SELECT count(*) FROM t").await.unwrap(), ["50"]);
}

/// Runs the program under `strace`, and checks that a sync of its parent follows each new directory.
/// Returns how many it made.
fn directories_made(record: &Path, args: &[&str]) -> usize {
    let mut strace = Command::new("strace");
    strace.args(["-qq", "-f", "-y", "-z", "-e", "trace=mkdir,mkdirat,fsync", "-o"]).arg(record);
    assert!(strace.arg(PROGRAM).args(args).output().unwrap().status.success());
    let calls = fs::read_to_string(record).unwrap();
    let made = calls.match_indices("mkdir").map(|(at, _)| &calls[at..]).inspect(|rest| {
        // A sync's path is shown without any `..`.
        let mut dir = std::path::PathBuf::new();
        for part in Path::new(rest.split('"').nth(1).unwrap()) {
            if part == ".." { assert!(dir.pop()) } else { dir.push(part) }
        }
        assert!(rest.contains(&format!("<{}>)", dir.parent().unwrap().display())), "{dir:?} may be lost");
    });
    made.count()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs strace"]
async fn the_parent_of_each_new_directory_is_synced() {
    let cluster = Cluster::start_with(6, &[]);
    cluster.connect(1).await.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    let (record, path) = (cluster.dir().join("strace"), |name| format!("{}/{name}", cluster.dir().display()));
    assert_eq!(directories_made(&record, &["init", "--dir", &path("new/secrets")]), 2);
    assert_eq!(directories_made(&record, &["backup", &path("backups/monday"), "--url", cluster.url(1)]), 4);
}
