//! A join's right keys, sent to the scans beneath its left side.
//!
//! Each worker sends the keys that it built, as integers, and each node makes one filter of them all.
//! Integers that lie close together get a bit each, which is exact and is read in order when a scan is.
//! Other keys go into a Bloom filter.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use bytes::Bytes;
use lg_mux::{Call, Lane};
use lg_types::{Error, Result};
use lg_value::Expr;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, SetOnce};

use super::bits;
use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::hash::{self, Keys};
use crate::operator::Worker;
use crate::site::SiteId;

/// At four keys to a word, about one absent key in 200 gets through a Bloom filter.
const KEYS_PER_WORD: usize = 4;
/// The optimiser expected far fewer, and they would cost more to send than they save.
const MAX_KEYS: usize = 16 << 20;
/// An exact filter may take this many bits for each key, within these limits.
const BITS_PER_KEY: u64 = 512;
const EXACT_BITS: [u64; 2] = [1 << 20, 1 << 27];

/// One table's keys.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    /// How many [`numbers`], and those in [`bits`]. Without them, every row passes.
    numbers: Option<(usize, Bytes)>,
    bounds: Option<[i64; 2]>,
}

/// An integer key stands for itself, and any other has part of its hash stand for it.
fn numbers(keys: &Keys) -> ScalarBuffer<i64> {
    let hashed = || keys.hashes().into_iter().map(|hash| (hash >> 32) as i64).collect();
    keys.integers().map_or_else(hashed, |integers| integers.values().clone())
}

impl Summary {
    /// `rows` have every one of `keys` between them. The table is one of `shares`.
    pub fn new(keys: &Keys, rows: impl Iterator<Item = usize>, shares: usize) -> Summary {
        let pack = || {
            let (all, mut packed) = (numbers(keys), Vec::new());
            let numbers: Vec<_> = rows.map(|row| all[row]).collect();
            bits::pack(&numbers, &mut packed);
            (numbers.len(), packed.into())
        };
        Summary { numbers: (keys.0.rows * shares <= MAX_KEYS).then(pack), bounds: keys.bounds() }
    }
}

enum Filter {
    Everything,
    /// A bit for each number from `least` on.
    Exact {
        least: i64,
        words: Vec<u64>,
    },
    /// Each number sets four bits of one word.
    Bloom(Vec<u64>),
}

fn bloom_slot(number: i64, words: usize) -> (usize, u64) {
    let hash = hash::mix(number as u64);
    let bits = 1 << (hash & 63) | 1 << (hash >> 6 & 63) | 1 << (hash >> 12 & 63) | 1 << (hash >> 18 & 63);
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

impl Filter {
    fn new(parts: &[&Summary]) -> Result<Filter> {
        let mut numbers =
            Vec::with_capacity(parts.iter().flat_map(|part| &part.numbers).map(|own| own.0).sum());
        for part in parts {
            let Some((count, packed)) = &part.numbers else { return Ok(Filter::Everything) };
            bits::unpack(&mut &packed[..], *count, &mut numbers, |number| number)
                .ok_or_else(|| Error::internal("a join filter is damaged"))?;
        }
        let first = numbers.first().copied().unwrap_or(0);
        let (least, most) =
            numbers.iter().fold((first, first), |(least, most), &n| (least.min(n), most.max(n)));
        if most.abs_diff(least) <= (numbers.len() as u64 * BITS_PER_KEY).clamp(EXACT_BITS[0], EXACT_BITS[1]) {
            let mut words = vec![0; most.abs_diff(least) as usize / 64 + 1];
            for bit in numbers.into_iter().map(|number| (number - least) as usize) {
                words[bit / 64] |= 1 << (bit % 64);
            }
            return Ok(Filter::Exact { least, words });
        }
        let mut words = vec![0; numbers.len() / KEYS_PER_WORD + 1];
        for number in numbers {
            let (word, bits) = bloom_slot(number, words.len());
            words[word] |= bits;
        }
        Ok(Filter::Bloom(words))
    }

    fn test(&self, numbers: &[i64]) -> BooleanBuffer {
        match self {
            Filter::Everything => BooleanBuffer::new_set(numbers.len()),
            &Filter::Exact { least, ref words } => {
                let words = &words[..];
                mask(numbers, move |number| {
                    let bit = number.wrapping_sub(least) as usize;
                    words.get(bit / 64).is_some_and(|word| word >> (bit % 64) & 1 == 1)
                })
            }
            Filter::Bloom(words) => mask(numbers, |number| {
                let (word, bits) = bloom_slot(number, words.len());
                words[word] & bits == bits
            }),
        }
    }
}

fn mask(numbers: &[i64], passes: impl Fn(i64) -> bool) -> BooleanBuffer {
    let (whole, rest) = numbers.as_chunks::<8>();
    let mut bytes = vec![0u8; whole.len() + 1];
    // With a fixed length, the inner loop is unrolled and no row waits for the one before.
    for (byte, eight) in bytes.iter_mut().zip(whole) {
        let mut bits = 0;
        for (bit, &number) in eight.iter().enumerate() {
            bits |= u8::from(passes(number)) << bit;
        }
        *byte = bits;
    }
    bytes[whole.len()] = rest.iter().rev().fold(0, |bits, &number| bits << 1 | u8::from(passes(number)));
    BooleanBuffer::new(bytes.into(), 0, numbers.len())
}

/// One join's summaries, as they arrive at one node.
pub struct Sieve {
    parts: Vec<SetOnce<Summary>>,
    filter: OnceCell<Arc<Filter>>,
}

impl Sieve {
    pub fn new(parts: usize) -> Sieve {
        Sieve { parts: (0..parts).map(|_| SetOnce::new()).collect(), filter: OnceCell::new() }
    }

    pub fn fill(&self, part: usize, summary: Summary) {
        self.parts.get(part).map(|slot| slot.set(summary));
    }

    pub async fn sifter(&self, keys: Vec<Expr>) -> Result<Sifter> {
        let mut parts = Vec::new();
        for part in &self.parts {
            parts.push(part.wait().await);
        }
        let widen =
            |[min, max]: [i64; 2], part: &&Summary| part.bounds.map(|own| [min.min(own[0]), max.max(own[1])]);
        let bounds = parts.iter().try_fold([i64::MAX, i64::MIN], widen);
        let filter =
            self.filter.get_or_try_init(|| async { Filter::new(&parts).map(Arc::new) }).await?.clone();
        Ok(Sifter { keys, bounds, filter, tested: 0, passed: 0 })
    }
}

/// One scan's use of a sieve.
pub struct Sifter {
    pub keys: Vec<Expr>,
    /// The least and greatest first key.
    pub bounds: Option<[i64; 2]>,
    filter: Arc<Filter>,
    tested: usize,
    passed: usize,
}

impl Sifter {
    /// Stops testing once it is clear that most rows pass.
    pub fn sift(&mut self, batch: Batch, eval: &Evaluator) -> Result<Batch> {
        const TRIAL_ROWS: usize = 50_000;
        if self.tested > TRIAL_ROWS && self.passed * 4 > self.tested * 3 {
            return Ok(batch);
        }
        // A key that fails to compute may belong to a row that some filter above would have removed.
        let Ok(keys) = Keys::compute(&self.keys, &batch, eval) else { return Ok(batch) };
        let passing = batch.filter(&BooleanArray::from(self.filter.test(&numbers(&keys))))?;
        (self.tested, self.passed) = (self.tested + batch.rows, self.passed + passing.rows);
        Ok(passing)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Publish {
    pub site: SiteId,
    pub sieve: usize,
    pub part: usize,
    pub summary: Summary,
}

impl Call for Publish {
    const METHOD: u16 = 0x602;
    type Reply = ();
}

/// A worker's duty to publish a summary. Scans wait for it, so if the join is dropped or spills, one
/// that passes everything is sent.
pub struct Promise {
    worker: Worker,
    sieve: usize,
    /// The table has all the right rows, and every node that needs the summary makes its own.
    whole: bool,
    summary: Summary,
}

impl Promise {
    pub fn new(worker: &Worker, sieve: usize, whole: bool) -> Promise {
        Promise { worker: worker.clone(), sieve, whole, summary: Summary::default() }
    }

    pub fn keep(mut self, summary: Summary) {
        self.summary = summary;
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let (site, summary) = (&self.worker.site, std::mem::take(&mut self.summary));
        let part = if self.whole { 0 } else { self.worker.index };
        if !self.whole && site.roster.only_scans(site.id.index) {
            return;
        }
        site.sieves[&self.sieve].fill(part, summary.clone());
        for index in site
            .roster
            .worker_sites()
            .filter(|&index| !self.whole && index != site.id.index && !site.has_ended())
        {
            let (node, message) = (
                site.roster.nodes[index],
                Publish {
                    site: SiteId { index, ..site.id },
                    sieve: self.sieve,
                    part,
                    summary: summary.clone(),
                },
            );
            let reply = site.engine.net.call(node, Lane::Exchange, &message);
            site.spawn(async move { reply.await.map_err(|cause| crate::site::lost(node, cause)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    fn passing(built: &[Vec<i64>], tested: &[i64]) -> Vec<i64> {
        let summary = |keys: &Vec<i64>| {
            Summary::new(
                &Keys(Batch { rows: keys.len(), columns: vec![Arc::new(Int64Array::from(keys.clone()))] }),
                0..keys.len(),
                1,
            )
        };
        let summaries: Vec<_> = built.iter().map(summary).collect();
        let filter = Filter::new(&summaries.iter().collect::<Vec<_>>()).unwrap();
        filter.test(tested).set_indices().map(|row| tested[row]).collect()
    }

    #[test]
    fn close_keys_pass_exactly_and_far_ones_nearly() {
        let tested: Vec<_> = (-300..300).chain([i64::MIN, i64::MAX]).collect();
        assert_eq!(passing(&[vec![60, -3], vec![], vec![124]], &tested), [-3, 60, 124]);
        assert_eq!(passing(&[vec![]], &tested), [0; 0]);
        let far = passing(&[vec![i64::MAX, 5], vec![i64::MIN]], &tested);
        assert!([5, i64::MIN, i64::MAX].iter().all(|key| far.contains(key)) && far.len() < 10, "{far:?}");
    }
}
