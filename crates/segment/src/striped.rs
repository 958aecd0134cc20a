//! The other layout, kept for measuring: one Parquet file cut into four equal stripes and read by
//! whoever wants its rows. It has no rebuild.

use bytes::Bytes;
use lg_mux::Lane;
use lg_types::Result;

use crate::descriptor::Extent;
use crate::format::Label;
use crate::store::checksum_error;
use crate::{Segment, Segments};

impl Segment {
    pub(crate) fn is_striped(&self) -> bool {
        self.files[0].bounds.range().end > self.bodies[0].range().end
    }
}

impl Segments {
    pub(crate) async fn read_striped(
        &self,
        segment: &Segment,
        extents: &[Extent],
        lane: Lane,
    ) -> Result<Bytes> {
        let (ranges, stripe) = (Extent::ranges(extents), u64::from(segment.bodies[0].len));
        let reads = (0..4).filter_map(|position| {
            let shift = position as u64 * stripe;
            let (start, end) = (Label::BYTES as u64 + shift, Label::BYTES as u64 + shift + stripe);
            let own = ranges.iter().map(|range| range.start.max(start)..range.end.min(end));
            let own: Vec<_> =
                own.filter(|own| !own.is_empty()).map(|own| own.start - shift..own.end - shift).collect();
            (!own.is_empty()).then_some(async move { self.read_raw(segment, position, &own, lane).await })
        });
        let bytes = futures::future::try_join_all(reads).await?.concat();
        if Extent::verify(extents, &bytes) { Ok(bytes.into()) } else { Err(checksum_error()) }
    }
}
