//! The checksummed frames that control's journal and chronicles are made of.

pub fn frame(file: &mut Vec<u8>, payload: &[u8]) {
    file.extend((payload.len() as u32).to_le_bytes());
    file.extend(crc32fast::hash(payload).to_le_bytes());
    file.extend(payload);
}

/// Takes the next frame off `file`, unless it is short or damaged.
pub fn unframe<'a>(file: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = file.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    // A run of zeros would otherwise pass as an empty record.
    let intact = !payload.is_empty() && crc32fast::hash(payload) == u32::from_le_bytes(*checksum);
    intact.then(|| *file = rest).map(|()| payload)
}
