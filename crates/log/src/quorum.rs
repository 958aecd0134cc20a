//! Where a sealed log ends.
//!
//! A record with four distinct shards is kept. One with fewer ends the log only if its owner cannot have acted
//! on it, which takes six stores that know it to be saved. So none may know that, and fewer than six may be
//! stores whose ignorance proves nothing. An owner of format 1 needed only the six shards, so its shards count too.
//!
//! One whole copy is enough to keep a record. With fewer than four it is kept only if the stores that lack it may have
//! forgotten it, and even then is *doubtful*: its few holders may have missed the fence for which the others refused it.
//!
//! More than two of the restarted stores may have old disks. That is past the promise, so a store that is down is awaited
//! only if they are known to be copies. One that is up always is, since it may be the only one that knows.
//!
//! A store that has lost its disk seals nothing, since the run that the log names may live on elsewhere. So it counts only
//! once there is nobody left to wait for. `backing` covers that case, and a store that runs on a copy of its disk.
//!
//! Zones decide only which stores may stay unsealed. A silent zone counts as three stores, since a crowded log gave it three shards.

use bytes::Bytes;
use lg_shard::Fence;
use lg_shard::coding::{self, DATA, SHARDS};
use lg_shard::protocol::{Shard, Standing, pack, unpack};
use lg_types::NodeId;
use lg_types::cluster::Trios;

use crate::{Delay, Lsn, Recovered};

/// The losses that the code survives, and so the most old disks that we allow for.
const TOLERATED: usize = coding::PARITY;

/// All that one sealed store holds of the log.
#[derive(Clone)]
pub(crate) struct Holding {
    pub standing: Standing,
    pub saved: u64,
    pub trimmed: u64,
    pub pages: Vec<Bytes>,
}

#[derive(Clone)]
pub(crate) enum Witness {
    Sealed(Holding),
    Silent,
    /// Silent so far, though the map says that it is up.
    Expected,
    /// Silent, and declared lost for good.
    Removed,
    /// An operator has sworn that it does not run, and that its disk is gone.
    WrittenOff,
}

/// How many stores may know more than they have said.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unsure {
    /// With as many old disks as we allow for.
    tolerated: usize,
    /// If every restarted store has one.
    at_worst: usize,
}

#[derive(Default)]
pub(crate) struct Assembled {
    pub recovered: Recovered,
    /// Payloads, by their last records, with their packed fences.
    pub doubtful: Vec<(u64, Bytes)>,
}

pub(crate) fn decide(witnesses: &[(NodeId, Witness)], trios: Trios) -> Result<Assembled, Delay> {
    let nodes = |which: fn(&Witness) -> bool| -> Vec<NodeId> {
        witnesses.iter().filter(|(_, witness)| which(witness)).map(|(node, _)| *node).collect()
    };
    let silent = nodes(|witness| matches!(witness, Witness::Silent | Witness::Expected));
    let expected = nodes(|witness| matches!(witness, Witness::Expected));
    let lost = nodes(|witness| {
        matches!(
            witness,
            Witness::Removed
                | Witness::WrittenOff
                | Witness::Sealed(Holding { standing: Standing::Lost, .. })
        )
    });
    let copied =
        nodes(|witness| matches!(witness, Witness::Sealed(Holding { standing: Standing::Copied, .. })));
    if !silent.is_empty() && !copied.is_empty() && silent.len() + lost.len() + copied.len() >= SHARDS {
        return Err(Delay::Awaiting(silent));
    }
    let restarted = nodes(|witness| {
        matches!(witness, Witness::Sealed(Holding { standing: Standing::Restarted | Standing::Copied, .. }))
    });
    let unsure = Unsure {
        tolerated: silent.len() + lost.len() + restarted.len().min(TOLERATED.saturating_sub(lost.len())),
        at_worst: silent.len() + lost.len() + restarted.len(),
    };
    let delay = if silent.is_empty() { Delay::Lost(lost) } else { Delay::Awaiting(silent) };

    let sealed = witnesses.iter().filter_map(|(_, witness)| match witness {
        Witness::Sealed(holding) => Some(holding),
        _ => None,
    });
    let holdings: Vec<&Holding> = sealed.collect();
    // A removed node may still be running, so it does not count as sealed.
    let is_unheard = |seat: usize| !matches!(witnesses[seat].1, Witness::Sealed(_) | Witness::WrittenOff);
    let is_replaced =
        |seat: usize| matches!(witnesses[seat].1, Witness::Sealed(Holding { standing: Standing::Lost, .. }));
    let unsealed = (0..witnesses.len()).filter(|&seat| is_unheard(seat) || is_replaced(seat));
    if (0..witnesses.len()).any(is_unheard) && !trios.can_do_without(unsealed) {
        return Err(delay);
    }
    if unsure.at_worst >= SHARDS && !expected.is_empty() {
        return Err(Delay::Awaiting(expected));
    }
    assemble(&holdings, unsure).ok_or(delay)
}

/// `None` if a record that may have been acted on is missing.
pub(crate) fn assemble(holdings: &[&Holding], unsure: Unsure) -> Option<Assembled> {
    let trimmed = holdings.iter().map(|holding| holding.trimmed).max().unwrap_or(0);
    // A log enters the map only after its first record is saved.
    let mut saved = holdings.iter().map(|holding| holding.saved).fold(1, u64::max);
    let pages = holdings.iter().flat_map(|holding| &holding.pages);
    let mut shards: Vec<Shard> = pages.flat_map(|page| unpack(page).flatten()).collect();
    shards.retain(|shard| shard.record > trimmed && usize::from(shard.position) < SHARDS);
    shards.sort_by_key(|shard| shard.record);

    let (mut assembled, mut payload) = (Assembled::default(), Vec::new());
    // Those of the payload, from its first doubtful record on.
    let mut in_doubt: Option<Vec<Fence>> = None;
    let mut records = shards.chunk_by(|a, b| a.record == b.record);
    for record in trimmed + 1.. {
        let found = records.next().filter(|found| found[0].record == record).unwrap_or_default();
        let (mut distinct, mut whole, mut fences) = ([None; SHARDS], None, None);
        for (shard, (data, unshed)) in found.iter().filter_map(|shard| Some((shard, shard.split()?))) {
            distinct[usize::from(shard.position)] = Some(data);
            whole = whole.or(shard.is_whole().then_some(data));
            fences = fences.or((!unshed.is_empty()).then_some(unshed));
        }
        let count = distinct.iter().flatten().count();
        match whole {
            Some(data) if record <= saved || count >= DATA => payload.extend_from_slice(data),
            Some(data) if count + unsure.at_worst >= SHARDS => {
                payload.extend_from_slice(data);
                in_doubt.get_or_insert_default();
            }
            None if count >= DATA
                && coding::decode(distinct, found[0].len as usize, &mut payload).is_ok() => {}
            _ => {
                let was_to_be_announced = found.iter().any(|shard| shard.flags & Shard::ANNOUNCED != 0);
                if record <= saved || unsure.tolerated + if was_to_be_announced { 0 } else { count } >= SHARDS
                {
                    return None;
                }
                break;
            }
        }
        if found.iter().any(|shard| shard.flags & Shard::NEXT_IS_SAVED != 0) {
            saved = saved.max(record + 1);
        }
        if let Some(in_doubt) = &mut in_doubt {
            in_doubt.extend(unpack::<Fence>(fences.unwrap_or_default()).flatten());
        }
        if found[0].flags & Shard::CONTINUES == 0 {
            assembled.recovered.payloads.push((Lsn(record), std::mem::take(&mut payload).into()));
            if let Some(fences) = in_doubt.take().filter(|fences| !fences.is_empty()) {
                // Its holders have raised them all, and must not hold one against another.
                let mut packed = Vec::new();
                Fence::highest(fences).iter().for_each(|fence| pack(fence, &mut packed));
                assembled.doubtful.push((record, packed.into()));
            }
        }
    }
    Some(assembled)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight stores, of which the first six hold record 1. Each word is one store: `?` silent, `e` expected, `x` removed,
    /// or its standing (`i`, `r`, `c`, `l`), followed by the position of record 2 that it holds, if any.
    fn recover(stores: &str) -> Result<usize, Delay> {
        recover_with(0, stores)
    }

    fn recover_with(flags: u8, stores: &str) -> Result<usize, Delay> {
        let coded = coding::Coded::new(b"12345678");
        let witness = |(index, word): (usize, &str)| {
            let mut page = Vec::new();
            let held = [(1, (index < SHARDS).then_some(index)), (2, word[1..].parse().ok())];
            for (record, position) in
                held.into_iter().filter_map(|(record, position)| Some((record, position?)))
            {
                let is_whole = flags & Shard::WHOLE != 0;
                let bytes = if is_whole { b"12345678" } else { coded.shard(position) };
                pack(&Shard { record, position: position as u8, flags, len: 8, bytes }, &mut page);
            }
            let sealed = |standing| {
                Witness::Sealed(Holding { standing, saved: 0, trimmed: 0, pages: vec![page.into()] })
            };
            let witness = match &word[..1] {
                "?" => Witness::Silent,
                "e" => Witness::Expected,
                "x" => Witness::Removed,
                "i" => sealed(Standing::Intact),
                "c" => sealed(Standing::Copied),
                "r" => sealed(Standing::Restarted),
                _ => sealed(Standing::Lost),
            };
            (NodeId(index as u16), witness)
        };
        let payloads =
            decide(&stores.split(' ').enumerate().map(witness).collect::<Vec<_>>(), Trios::default())?
                .recovered
                .payloads;
        assert!(payloads.iter().all(|(_, payload)| payload == "12345678"));
        Ok(payloads.len())
    }

    fn nodes<const N: usize>(ids: [u16; N]) -> Vec<NodeId> {
        ids.map(NodeId).into()
    }

    #[test]
    fn four_distinct_shards_keep_a_record() {
        assert_eq!(recover("? ? i2 i3 i4 i5 i i"), Ok(2));
        assert_eq!(recover("i0 i1 i2 i i i i2 i1"), Ok(1));
    }

    #[test]
    fn two_silent_stores_never_delay_and_three_always_do() {
        assert_eq!(recover("? ? i2 i3 i4 i i i"), Ok(1));
        assert_eq!(recover("i0 i1 i2 i3 i4 ? ? ?"), Err(Delay::Awaiting(nodes([5, 6, 7]))));
    }

    #[test]
    fn an_empty_store_does_not_seal_for_the_run_that_it_replaced() {
        assert_eq!(recover("i0 i1 i2 i3 i4 ? ? l"), Err(Delay::Awaiting(nodes([5, 6]))));
        assert_eq!(recover("i0 i1 i2 i3 i4 ? l l"), Err(Delay::Awaiting(nodes([5]))));
        assert_eq!(recover("i0 i1 i2 i3 i4 i5 ? l"), Ok(2));
    }

    #[test]
    fn restarted_stores_may_have_forgotten_but_only_two() {
        assert_eq!(recover("r0 r1 r2 r r r r r"), Ok(1));
        assert_eq!(recover("r0 r1 r2 r r ? r r"), Err(Delay::Awaiting(nodes([5]))));
        assert_eq!(recover("r0 r1 r2 r r x r r"), Ok(1));
    }

    #[test]
    fn copies_cannot_speak_for_silent_stores_if_together_they_are_six() {
        assert_eq!(recover("c c c c r r ? ?"), Err(Delay::Awaiting(nodes([6, 7]))));
        assert_eq!(recover("c c c c l r r ?"), Err(Delay::Awaiting(nodes([7]))));
        for stores in ["c c c r r r ? ?", "c c c c c c c c", "c c c c r r x x"] {
            assert_eq!(recover(stores), Ok(1));
        }
    }

    #[test]
    fn a_live_store_is_awaited_only_if_six_may_have_forgotten() {
        assert_eq!(recover("r r r r i i e ?"), Err(Delay::Awaiting(nodes([6]))));
        assert_eq!(recover("r r r r i i ? ?"), Ok(1));
        assert_eq!(recover("r r r i i i e e"), Ok(1));
    }

    #[test]
    fn only_a_record_of_format_1_waits_for_stores_that_may_have_its_other_shards() {
        assert_eq!(recover("r0 r1 r2 r ? ? r r"), Err(Delay::Awaiting(nodes([4, 5]))));
        assert_eq!(recover_with(Shard::ANNOUNCED, "r0 r1 r2 r ? ? r r"), Ok(1));
    }

    #[test]
    fn a_log_does_not_end_inside_the_records_that_opened_it() {
        let flags = Shard::ANNOUNCED | Shard::NEXT_IS_SAVED;
        assert_eq!(recover_with(flags, "r0 r1 r2 r r r r r"), Err(Delay::Lost(Vec::new())));
    }

    #[test]
    fn a_whole_record_is_kept_if_six_stores_may_have_had_it() {
        let recover = |stores| recover_with(Shard::ANNOUNCED | Shard::WHOLE, stores);
        assert_eq!(recover("r r r r r r5 r r"), Ok(2));
        assert_eq!(recover("i0 i1 i2 l l l i i"), Ok(2));
        assert_eq!(recover("? ? i2 i3 i4 i i i"), Ok(1));
        assert_eq!(recover("r0 r1 r2 r3 r4 r5 l l"), Ok(2));
    }

    #[test]
    fn past_two_losses_it_does_not_guess() {
        assert_eq!(recover("i0 i1 i2 l l l i i"), Err(Delay::Lost(nodes([3, 4, 5]))));
    }
}
