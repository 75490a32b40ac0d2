-- One row: how far the index reaches.
CREATE TABLE log (
  manifest BLOB NOT NULL,
  header_hash BLOB NOT NULL,
  time_millis INTEGER NOT NULL
);

CREATE TABLE rounds (
  number INTEGER PRIMARY KEY,
  round_id TEXT NOT NULL UNIQUE,
  deadline_millis INTEGER NOT NULL,
  window_start_millis INTEGER NOT NULL,
  window_end_millis INTEGER NOT NULL,
  product TEXT NOT NULL,
  target_kw INTEGER NOT NULL,
  status TEXT NOT NULL DEFAULT 'OPEN',
  committed_kw INTEGER,
  remaining_kw INTEGER,
  abort_reason TEXT,
  decided_at_millis INTEGER,
  stand_down_at_millis INTEGER,
  ended_by TEXT,
  stand_down_reason TEXT
);
CREATE INDEX rounds_by_window ON rounds (window_start_millis);
CREATE INDEX rounds_by_length ON rounds (window_end_millis - window_start_millis);

CREATE VIRTUAL TABLE round_names USING fts5 (round_id, content = rounds, content_rowid = number, tokenize = trigram, detail = none);

-- The rounds of which this organization is the home.
CREATE TABLE round_operators (
  round_id TEXT PRIMARY KEY,
  opened_by TEXT NOT NULL,
  cancelled_by TEXT
) WITHOUT ROWID;

-- The blocks that an export reads.
CREATE TABLE block_keys (
  key TEXT,
  height INTEGER,
  PRIMARY KEY (key, height)
) WITHOUT ROWID;

CREATE TABLE pledges (
  pledge_id TEXT NOT NULL UNIQUE,
  round_id TEXT NOT NULL,
  resource TEXT NOT NULL,
  window_start_millis INTEGER,
  window_end_millis INTEGER,
  kw INTEGER NOT NULL,
  price_per_mwh INTEGER NOT NULL,
  escrow TEXT NOT NULL,
  pledged_by TEXT NOT NULL,
  pledged_at_millis INTEGER NOT NULL,
  replaces TEXT NOT NULL,
  status TEXT NOT NULL,
  refusal TEXT,
  disposition TEXT,
  committed_kw INTEGER NOT NULL DEFAULT 0,
  issued_at_millis INTEGER,
  condition_lost_at_millis INTEGER,
  response TEXT,
  responded_by TEXT,
  responded_at_millis INTEGER,
  response_reason TEXT,
  decline_cause TEXT,
  delivered_kwh INTEGER,
  delivery_reported_by TEXT
);
CREATE INDEX pledges_by_resource ON pledges (resource, window_start_millis);
CREATE INDEX pledges_by_window ON pledges (window_start_millis);
