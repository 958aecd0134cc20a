//! Summaries of a join's right keys, sent to the scans beneath its left side.
//!
//! Each worker summarises the table that it built, at the size that it turned out to need. Nothing is
//! merged: a scan tests each row against the summary of the worker that the row would be sent to.

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use lg_mux::{Call, Lane};
use lg_types::Result;
use lg_value::Expr;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::hash::{self, Keys};
use crate::operator::Worker;
use crate::site::SiteId;

/// At four keys to a word, about one absent key in 200 gets through.
const KEYS_PER_WORD: usize = 4;
/// The optimiser expected far fewer, and the filter would cost more to send than it saves.
const MAX_KEYS: usize = 4 << 20;

/// A Bloom filter that sets four bits of one word for each key. With no words it passes everything.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    words: Bytes,
    bounds: Option<[i64; 2]>,
}

fn slot(hash: u64, words: usize) -> (usize, u64) {
    let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}

impl Summary {
    pub fn new(hashes: &[u64], bounds: Option<[i64; 2]>) -> Summary {
        if hashes.len() > MAX_KEYS {
            return Summary { words: Bytes::new(), bounds };
        }
        let mut words = vec![0u64; hashes.len() / KEYS_PER_WORD + 1];
        for &hash in hashes {
            let (word, bits) = slot(hash, words.len());
            words[word] |= bits;
        }
        Summary { words: words.into_iter().flat_map(u64::to_le_bytes).collect(), bounds }
    }

    fn may_contain(&self, hash: u64) -> bool {
        let words = self.words.as_chunks::<8>().0;
        let (word, bits) = slot(hash, words.len());
        words.get(word).is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
    }
}

/// One join's summaries, as they arrive at one node.
pub struct Sieve(Vec<SetOnce<Summary>>);

impl Sieve {
    pub fn new(parts: usize) -> Sieve {
        Sieve((0..parts).map(|_| SetOnce::new()).collect())
    }

    pub fn fill(&self, part: usize, summary: Summary) {
        self.0.get(part).map(|slot| slot.set(summary));
    }

    pub async fn sifter(&self, keys: Vec<Expr>) -> Sifter {
        let mut parts = Vec::new();
        for part in &self.0 {
            parts.push(part.wait().await.clone());
        }
        Sifter { keys, parts, tested: 0, passed: 0 }
    }
}

/// One scan's use of a sieve.
pub struct Sifter {
    pub keys: Vec<Expr>,
    parts: Vec<Summary>,
    tested: usize,
    passed: usize,
}

impl Sifter {
    pub fn bounds(&self) -> Option<[i64; 2]> {
        let widen =
            |[min, max]: [i64; 2], part: &Summary| part.bounds.map(|own| [min.min(own[0]), max.max(own[1])]);
        self.parts.iter().try_fold([i64::MAX, i64::MIN], widen)
    }

    /// Stops testing once it is clear that most rows pass.
    pub fn sift(&mut self, batch: Batch, eval: &Evaluator) -> Result<Batch> {
        const TRIAL_ROWS: usize = 50_000;
        if self.tested > TRIAL_ROWS && self.passed * 4 > self.tested * 3 {
            return Ok(batch);
        }
        // A key that fails to compute may belong to a row that some filter above would have removed.
        let Ok(keys) = Keys::compute(&self.keys, &batch, eval) else { return Ok(batch) };
        let hashes = keys.hashes();
        let passing = match &self.parts[..] {
            [only] => BooleanBuffer::collect_bool(batch.rows, |row| only.may_contain(hashes[row])),
            parts => BooleanBuffer::collect_bool(batch.rows, |row| {
                parts[hash::share(hashes[row], hash::SHUFFLE_ROUND, parts.len())].may_contain(hashes[row])
            }),
        };
        let passing = batch.filter(&BooleanArray::from(passing))?;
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
