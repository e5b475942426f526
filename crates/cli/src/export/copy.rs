//! The columns of a row, and sending rows by a binary `COPY`.

use std::pin::pin;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use bytes::{BufMut, BytesMut};
use futures::SinkExt;
use tidelog_client::Entry;
use tokio_postgres::Transaction;
use tokio_postgres::types::{IsNull, ToSql, Type};

pub const COLUMN_NAMES: &str =
    "slot, index, key, topics, expiry, data, payer, time, account, not_after, disclosure";
pub const COLUMNS: [Type; 11] = [
    Type::INT8,
    Type::INT4,
    Type::BYTEA,
    Type::BYTEA_ARRAY,
    Type::INT8,
    Type::BYTEA,
    Type::TEXT,
    Type::TIMESTAMPTZ,
    Type::INT4,
    Type::TIMESTAMPTZ,
    Type::BYTEA,
];
/// What the rows of a binary `COPY` stand between.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: i16 = -1;
/// So much is sent at once. The library's own writer sends 4 KB, which costs both ends more than the rows do.
const PIECE_BYTES: usize = 64 << 10;

/// Sends a row for each of `entries` to the table `rows`, and returns how many the server has counted.
pub async fn copy(
    transaction: &Transaction<'_>,
    rows: &str,
    entries: &[Entry],
    on_progress: impl Fn(),
) -> Result<u64> {
    let copy = format!("COPY {rows} ({COLUMN_NAMES}) FROM STDIN BINARY");
    let (mut sink, mut piece) =
        (pin!(transaction.copy_in(&copy).await?), BytesMut::from(COPY_HEADER));
    for entry in entries {
        let (slot, index) =
            (i64::try_from(entry.position.slot.0)?, i32::try_from(entry.position.index)?);
        let (payer, key) = (entry.payer(), entry.key());
        let topics = key.map(|_| entry.topics());
        // That of a payment which counts is near its slot.
        let expiry =
            entry.unsigned_payment().map(|it| i64::try_from(it.validity().expiry.0)).transpose()?;
        let [time, not_after] =
            [entry.time, entry.not_after()].map(|it| Some(UNIX_EPOCH + it?.unix_time()));
        let account = entry.account().map(|it| i32::from(it.0));
        let (data, disclosure) = (&entry.data()[..], entry.disclosure());
        let disclosure = disclosure.as_ref().map(|it| &it.0[..]);
        put_row(
            &mut piece,
            [
                &slot,
                &index,
                &key,
                &topics,
                &expiry,
                &data,
                &payer,
                &time,
                &account,
                &not_after,
                &disclosure,
            ],
        )?;
        if piece.len() >= PIECE_BYTES {
            sink.send(piece.split()).await?;
            on_progress();
        }
    }
    piece.put_i16(COPY_TRAILER);
    sink.send(piece).await?;
    on_progress();
    Ok(sink.finish().await?)
}

/// Adds a row in the format of a binary `COPY`.
fn put_row(piece: &mut BytesMut, values: [&dyn ToSql; COLUMNS.len()]) -> Result<()> {
    const NULL: i32 = -1;
    piece.put_i16(COLUMNS.len() as i16);
    for (value, column) in values.into_iter().zip(&COLUMNS) {
        piece.put_i32(NULL);
        let start = piece.len();
        if let IsNull::No =
            value.to_sql_checked(column, piece).map_err(anyhow::Error::from_boxed)?
        {
            let length = i32::try_from(piece.len() - start)?.to_be_bytes();
            piece[start - length.len()..start].copy_from_slice(&length);
        }
    }
    Ok(())
}
