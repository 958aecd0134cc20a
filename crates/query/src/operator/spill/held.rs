//! Batches in memory that may be wanted as one.
//!
//! Joining them up at the end touches twice the memory. So once an eighth of the expected rows have come, the rest are
//! copied into columns of the expected size, each batch while it is in the processor's cache.

use arrow::array::Array;
use arrow::compute::BatchCoalescer;
use arrow::datatypes::SchemaRef;
use lg_types::{Error, Result};

use crate::batch::Batch;

/// However wrong the estimate is, room is made for at most this many times the rows that have come.
const LEAP: usize = 8;
/// Far below the 2 GiB that a text column can hold.
const MOST_ROOM_BYTES: usize = 256 << 20;

pub struct Held {
    schema: SchemaRef,
    /// In rows. Zero if the batches are to stay apart.
    room: usize,
    rows: usize,
    /// The first rows.
    joined: Option<BatchCoalescer>,
    apart: Vec<Batch>,
}

impl Held {
    pub fn new(schema: SchemaRef, expected_rows: usize) -> Held {
        let room = expected_rows.saturating_add(expected_rows / 8);
        Held { schema, room, rows: 0, joined: None, apart: Vec::new() }
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        let is_due = (self.rows + 1..=self.rows + batch.rows).contains(&(self.room / LEAP));
        self.rows += batch.rows;
        self.apart.push(batch);
        if self.rows >= self.room {
            return Ok(());
        }
        if is_due {
            let bytes = LEAP * self.apart.iter().map(Batch::bytes).sum::<usize>();
            let fits = (1..=MOST_ROOM_BYTES).contains(&bytes) && lg_memory::has_room(LEAP * bytes);
            self.joined = fits.then(|| BatchCoalescer::new(self.schema.clone(), self.room));
        }
        let Some(joined) = &mut self.joined else { return Ok(()) };
        // The first batch that it gets decides the room for text, so that must be a fair sample.
        let batch = match &self.apart[..] {
            [_] => self.apart.remove(0),
            _ => Batch::concat(std::mem::take(&mut self.apart), &self.schema)?,
        };
        joined.push_batch(batch.to_record(&self.schema)?).map_err(Error::internal)
    }

    pub fn finish(mut self) -> Result<Vec<Batch>> {
        if let Some(mut joined) = self.joined {
            joined.finish_buffered_batch().map_err(Error::internal)?;
            let mut first = Batch::from(joined.next_completed_batch().expect("it was given rows"));
            first.columns.iter_mut().for_each(Array::shrink_to_fit);
            self.apart.insert(0, first);
        }
        Ok(self.apart)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::exchange::codec::tests::sample;

    #[test]
    fn rows_keep_their_order_whatever_was_expected_and_are_one_batch_if_it_was_about_right() {
        let (whole, schema) = sample(1000);
        for (expected, count) in [(0, 100), (400, 57), (900, 1), (7000, 1), (8000, 100), (usize::MAX, 100)] {
            let mut held = Held::new(schema.clone(), expected);
            whole.clone().chunks(10, usize::MAX).for_each(|batch| held.push(batch).unwrap());
            let batches = held.finish().unwrap();
            assert_eq!(batches.len(), count, "{expected}");
            assert_eq!(Batch::concat(batches, &schema).unwrap().columns, whole.columns);
        }
    }
}
