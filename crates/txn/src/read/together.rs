//! Advances many scans of a table with one message to each owner (journal/reads-by-index.md).

use futures::future::try_join_all;
use lg_tablet::protocol::{NarrowRead, TOGETHER_SINCE, Together};
use lg_types::{Result, Span};

use super::{Page, Scan};
use crate::route::Leg;

/// Each may be answered with a full page.
const MOST_IN_A_MESSAGE: usize = 32;

/// Gives rows to each scan that is not finished. They were started alike, but for their spans.
pub(crate) async fn fill_all(scans: &mut [Scan], max_rows: usize) -> Result<()> {
    if let [only] = scans {
        return only.fill(max_rows).await;
    }
    for (place, page) in Box::pin(pages_by_owner(scans, max_rows)).await? {
        scans[place].accept(page, max_rows);
    }
    let rest =
        Vec::from_iter(scans.iter_mut().filter(|scan| scan.lacks_rows()).map(|scan| scan.fill(max_rows)));
    try_join_all(rest).await.map(drop)
}

/// The next page of each scan, by its place, as far as one try gives them. None unless that saves messages.
async fn pages_by_owner(scans: &[Scan], max_rows: usize) -> Result<Vec<(usize, Page)>> {
    let may_share = |scan: &&Scan| {
        !scan.glances && scan.own_loads.is_empty() && scan.gateway.host.active_version() >= TOGETHER_SINCE
    };
    let Some(Scan { gateway, route, .. }) = scans.first().filter(may_share) else { return Ok(Vec::new()) };
    let open = scans.iter().enumerate().filter(|(_, scan)| scan.lacks_rows());
    let mut legs = Vec::with_capacity(scans.len());
    legs.extend(
        open.filter_map(|(at, scan)| Some((at, gateway.leg(*route, &scan.spans, scan.rest.as_ref()?)?))),
    );
    legs.sort_by_key(|(_, leg)| leg.tablet.owner.node);
    let by_owner = || legs.chunk_by(|a, b| a.1.tablet.owner.node == b.1.tablet.owner.node);
    if by_owner().all(|own| own.len() == 1) {
        return Ok(Vec::new());
    }
    let request = |(at, leg): &(usize, Leg<Span>)| {
        (leg.tablet.id, leg.tablet.epoch, scans[*at].narrow_read(leg, max_rows))
    };
    let ask = async |own: &[(usize, Leg<'_, Span>)]| {
        let all: Together<NarrowRead> = Together(own.iter().map(request).collect());
        gateway.try_together(*route, &own[0].1.tablet, all).await
    };
    let asks = Vec::from_iter(by_owner().flat_map(|own| own.chunks(MOST_IN_A_MESSAGE)).map(ask));
    let (answers, mut pages) = (try_join_all(asks).await?, Vec::with_capacity(legs.len()));
    for ((at, leg), answer) in legs.into_iter().zip(answers.into_iter().flatten()) {
        if let (Ok(page), scan @ Scan { rest: Some(within), .. }) = (answer, &scans[at]) {
            pages.push((at, scan.with_own_writes(scan.of_leg(leg, page, within)?, within, max_rows)?));
        }
    }
    Ok(pages)
}
