//! Drops rows that cannot be among the first of their partition, before they are shuffled and sorted.
//!
//! It holds no rows. For each partition it keeps the least sort keys that it has seen, cut to 16 bytes. A row whose
//! key is above them all has that many rows before it.

use arrow::compute::SortOptions;
use arrow::row::{RowConverter, SortField};
use async_stream::try_stream;
use futures::TryStreamExt;
use lg_types::{Error, Result, shrunk};

use super::aggregate::Groups;
use super::{Worker, at, flatten};
use crate::batch::{Batch, Batches};
use crate::plan::{Aggregate, Column, Leaders, Op, Plan, SortKey};

/// Past so many it starts afresh, to stay in the processor's cache.
const MAX_KEYS: usize = 1 << 16;

pub fn leaders(worker: &Worker, plan: &Plan) -> Result<Batches> {
    let (Op::Leaders(Leaders { partition, order, rows: wanted }), exprs) = flatten(plan, 0)? else {
        unreachable!("the caller saw leaders")
    };
    let kept = Vec::from_iter((0..plan.inputs[0].output.len()).map(|position| exprs.len() + position));
    let (eval, mut input) = (worker.site.eval.clone(), worker.start_with(exprs, &plan.inputs[0])?);
    let keys = partition.into_iter().map(|key| (Column::new(0, key.ty.clone()), key)).collect();
    let grouping = Aggregate { keys, calls: Vec::new(), partial: true };
    Ok(Box::pin(try_stream! {
        let (mut groups, mut least) = (Groups::new(&grouping, &eval, true)?, Vec::new());
        let (mut tested, mut passed, mut pays) = (0, 0, true);
        while let Some(batch) = input.try_next().await? {
            if !pays {
                yield batch.select(&kept);
                continue;
            }
            for batch in batch.chunks(8 * MAX_KEYS / wanted, usize::MAX) {
                let (numbers, keys) = (groups.add(&batch)?, prefixes(&order, &batch)?);
                least.resize(groups.count * wanted, u128::MAX);
                numbers.iter().zip(&keys).for_each(|(group, &key)| note(&mut least[group * wanted..][..wanted], key));
                let passes = numbers.iter().zip(&keys).map(|(group, &key)| key <= least[(group + 1) * wanted - 1]);
                let passing = batch.select(&kept).filter(&Vec::from_iter(passes).into())?;
                (tested, passed) = (tested + batch.rows, passed + passing.rows);
                if least.len() > shrunk(MAX_KEYS, 4) || groups.is_full() {
                    pays = passed * 4 < tested * 3;
                    (groups, least) = (Groups::new(&grouping, &eval, true)?, Vec::new());
                }
                yield passing;
            }
        }
    }))
}

/// Keeps `least` sorted.
fn note(least: &mut [u128], key: u128) {
    if key < least[least.len() - 1] {
        let place = least.partition_point(|&own| own <= key);
        least.copy_within(place..least.len() - 1, place + 1);
        least[place] = key;
    }
}

/// For each row, a number that is no greater than that of any row which sorts after it.
fn prefixes(order: &[SortKey], batch: &Batch) -> Result<Vec<u128>> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for &SortKey { ref expr, descending, nulls_first } in order {
        let column = lg_columns::comparable(&expr.ty, &batch.columns[at(expr)])?;
        fields.push(SortField::new_with_options(
            column.data_type().clone(),
            SortOptions { descending, nulls_first },
        ));
        columns.push(column);
    }
    let rows =
        RowConverter::new(fields).and_then(|own| own.convert_columns(&columns)).map_err(Error::internal)?;
    let prefix = |bytes: &[u8]| {
        let padded = || std::array::from_fn(|nth| bytes.get(nth).copied().unwrap_or(0));
        u128::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded))
    };
    Ok(rows.iter().map(|row| prefix(row.data())).collect())
}
