//! Files that a scan passes over by their columns' bounds.

use lg_rows::{ColumnBounds, Config, Manifest, Rows, ScanOptions};
use lg_types::KeyRange;
use lg_types::release::NEWEST;
use lg_value::Value;

use crate::cluster::*;

const ROWS: i64 = 2000;
const FEW: ColumnBounds = ColumnBounds { column: 0, min: 700, max: 709 };

fn activate(cluster: &Cluster) {
    cluster.nodes.values().for_each(|(host, _)| _ = host.activate(NEWEST));
}

/// As a successor would, from the log.
fn reopen(cluster: &Cluster) {
    let logged = postcard::to_stdvec(&cluster.with(&key(0), |rows| rows.manifest())).unwrap();
    let rows = cluster.open(KeyRange::default(), postcard::from_bytes::<Manifest>(&logged).unwrap());
    cluster.with(&key(0), |old| *old = rows);
}

/// How many rows a scan of the only tablet would read, and how many it would skip.
fn survey(cluster: &Cluster, bounds: ColumnBounds, most_files: usize) -> [u64; 2] {
    let survey =
        |rows: &mut Rows| rows.survey_scan(&KeyRange::default(), cluster.now(), &[bounds], most_files);
    let stretch = cluster.with(&key(0), survey).unwrap();
    assert_eq!(stretch.is_planned(), stretch.size.files <= most_files);
    [stretch.size.rows, stretch.skipped_rows]
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_only_the_files_that_its_bounds_admit() {
    let cluster = Cluster::start(1, Config::tiny()).await;
    activate(&cluster);
    cluster.load(0..ROWS, &mut Table::new()).await;
    reopen(&cluster);
    for most_files in [0, usize::MAX] {
        let [read, skipped] = survey(&cluster, FEW, most_files);
        assert!((10..200).contains(&read) && read + skipped == ROWS as u64, "{read} and {skipped}");
        assert_eq!(
            survey(&cluster, ColumnBounds { min: ROWS, max: i64::MAX, ..FEW }, most_files),
            [0, ROWS as u64]
        );
        assert_eq!(survey(&cluster, ColumnBounds { min: 0, max: ROWS, ..FEW }, most_files), [ROWS as u64, 0]);
    }
    cluster.load(ROWS..ROWS + 1, &mut Table::new()).await;
    assert_eq!(survey(&cluster, ColumnBounds { min: ROWS, max: i64::MAX, ..FEW }, 0), [1, ROWS as u64]);
}

#[tokio::test(start_paused = true)]
async fn files_get_no_bounds_that_the_last_release_could_not_read() {
    let cluster = Cluster::start(2, Config::tiny()).await;
    cluster.load(0..ROWS, &mut Table::new()).await;
    activate(&cluster);
    cluster.load(ROWS..2 * ROWS, &mut Table::new()).await;
    reopen(&cluster);
    assert_eq!(survey(&cluster, FEW, 0), [ROWS as u64; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_excluded_file_still_hides_the_rows_that_it_replaces() {
    let cluster = Cluster::start(3, Config::tiny()).await;
    activate(&cluster);
    let row = |id, mark| [Value::Int(id), Value::Int(mark), Value::Text("x".repeat(100))];
    (0..ROWS).for_each(|id| cluster.put(id, cluster.now(), Some(&row(id, id))));
    cluster.load(0..0, &mut Table::new()).await;
    cluster.put(700, cluster.now(), Some(&row(700, -1)));
    cluster.put(701, cluster.now(), None);
    cluster.load(0..0, &mut Table::new()).await;

    let bounds = vec![ColumnBounds { column: 1, ..FEW }];
    let parts = cluster.survey(&KeyRange::default(), cluster.now(), &bounds).remove(0).parts;
    let rows = cluster.run(parts, &ScanOptions { bounds, ..cluster.options() }).await.unwrap();
    let marks =
        rows.iter().filter_map(|row| row[1].as_int()).filter(|mark| (FEW.min..=FEW.max).contains(mark));
    assert_eq!(Vec::from_iter(marks), Vec::from_iter(702..=709));
}
