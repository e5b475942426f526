-- The tables of a shared outbox. `tidelog gateway --new` makes them in the first schema of the search path.
--
-- Payments that are accepted together form a group. A payment's number is its group's id, shifted left by
-- 20 bits, plus its offset in the group. Times are milliseconds of `tidelog_outbox.clock`.

-- One row, which says which outbox this is.
CREATE TABLE tidelog_outbox (
    format integer PRIMARY KEY,
    cluster bytea NOT NULL,
    -- The gateways' own topic, and the secret of their seals.
    identity bytea NOT NULL,
    -- For how long gateways have run on it. Nobody reads the date, which can jump.
    clock bigint NOT NULL DEFAULT 0,
    sessions bigint NOT NULL DEFAULT 0,
    -- Set for good once a gateway has proof that this database has lost commits.
    is_old boolean NOT NULL DEFAULT false,
    -- What has been deleted of the amounts in `tidelog_sessions`.
    freed_key_bytes bigint NOT NULL DEFAULT 0,
    freed_receipt_bytes bigint NOT NULL DEFAULT 0
);

-- A row for each connection that a gateway has made. Only that connection writes it, so gateways do not
-- queue for it. It is kept for good, since it vouches for that session's seals.
CREATE TABLE tidelog_sessions (
    id bigint PRIMARY KEY,
    -- Until when its gateway counts as alive, and as getting outcomes from the log.
    alive_until bigint NOT NULL,
    moving_until bigint NOT NULL,
    -- Counts its writes of payments, so that a database which has lost one can be recognised.
    serial bigint NOT NULL DEFAULT 0,
    -- The last slot that it knows the log to have.
    slot bigint NOT NULL DEFAULT 0,
    key_bytes bigint NOT NULL DEFAULT 0,
    receipt_bytes bigint NOT NULL DEFAULT 0
);

-- Every key that is remembered. A row is never updated, and the one index covers all of them.
CREATE TABLE tidelog_keys (
    key uuid PRIMARY KEY,
    number bigint NOT NULL,
    -- Digests, which tell a retry from another payment.
    data uuid NOT NULL,
    topics integer NOT NULL
) WITH (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.02);

-- The groups in which some payment has no outcome.
CREATE SEQUENCE tidelog_groups;
CREATE TABLE tidelog_pending (
    id bigint PRIMARY KEY,
    -- The session that sends it.
    owner bigint NOT NULL,
    accepted bigint NOT NULL,
    -- The numbers that have no outcome.
    open int8multirange NOT NULL,
    -- The validity of them all. It is set once, and before that nothing is sent.
    expiry bigint,
    lifetime integer,
    bytes bigint NOT NULL,
    drafts bytea[] NOT NULL
) WITH (vacuum_truncate = false);
ALTER TABLE tidelog_pending ALTER drafts SET STORAGE EXTERNAL;

-- Payments with consecutive numbers that are saved at consecutive positions, or that have all expired.
CREATE TABLE tidelog_outcomes (
    first bigint PRIMARY KEY,
    settled bigint NOT NULL,
    receipt bigint NOT NULL,
    -- Both are null if they have expired.
    slot bigint,
    index integer,
    count integer NOT NULL
) WITH (vacuum_truncate = false);

-- Recent payments with their proofs, in the room that keys leave.
CREATE TABLE tidelog_receipts (
    id bigserial PRIMARY KEY,
    settlement bytea NOT NULL
) WITH (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.05);
ALTER TABLE tidelog_receipts ALTER settlement SET STORAGE EXTERNAL;
