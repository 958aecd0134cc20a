//! A prepare's participants in few bytes. Most ranges have one key, and one is that of the prepare's own rows.

use lg_types::release::Version;
use lg_types::{Key, KeyRange, TableId};
use serde::{Deserialize, Serialize};

use super::Written;
use crate::participants::Participants;

#[derive(Serialize, Deserialize)]
pub struct Listed(Vec<(TableId, Start, End)>);

#[derive(Serialize, Deserialize)]
enum Start {
    FirstRow,
    At(Key),
}

#[derive(Serialize, Deserialize)]
enum End {
    AtStart,
    AfterStart,
    AfterLastRow,
    At(Option<Key>),
}

impl Listed {
    pub const SINCE: Version = 6;

    pub fn new(participants: &Participants, rows: &[Written]) -> Listed {
        let after_last = rows.last().map(|(key, _)| key.next());
        let list = |(table, KeyRange { start, end }): &(TableId, KeyRange)| {
            let end = match end {
                Some(end) if end == start => End::AtStart,
                Some(_) if *end == after_last => End::AfterLastRow,
                Some(end) if *end == start.next() => End::AfterStart,
                _ => End::At(end.clone()),
            };
            let is_first = rows.first().is_some_and(|(key, _)| key == start);
            (*table, if is_first { Start::FirstRow } else { Start::At(start.clone()) }, end)
        };
        Listed(participants.iter().map(list).collect())
    }

    /// `None` if it refers to a row, and there is none.
    pub fn read(self, rows: &[Written]) -> Option<Participants> {
        let read = |(table, start, end)| {
            let start = match start {
                Start::FirstRow => rows.first()?.0.clone(),
                Start::At(key) => key,
            };
            let end = match end {
                End::AtStart => Some(start.clone()),
                End::AfterStart => Some(start.next()),
                End::AfterLastRow => Some(rows.last()?.0.next()),
                End::At(end) => end,
            };
            Some((table, KeyRange { start, end }))
        };
        self.0.into_iter().map(read).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_reads_back_whatever_the_rows() {
        let keys = [&b""[..], b"a", b"a\0", b"b", b"b\0", &[7; 40]].map(Key::from);
        let ends = keys.iter().cloned().map(Some).chain([None]);
        let ranges = ends.flat_map(|end| keys.clone().map(|start| KeyRange { start, end: end.clone() }));
        let all = Participants::from_iter(ranges.map(|range| (TableId(1), range)));
        for written in [&[][..], &[0], &[1], &[1, 3], &[5]] {
            let rows = Vec::from_iter(written.iter().map(|&place| (keys[place].clone(), None)));
            let bytes = postcard::to_stdvec(&Listed::new(&all, &rows)).unwrap();
            assert_eq!(postcard::from_bytes::<Listed>(&bytes).unwrap().read(&rows).unwrap(), all);
        }
    }
}
