// What the server's calls take and return. The Go types of the same names say what the fields mean.

/** A value as a file would hold it, or null for NULL. */
type Cell = string | null;
type Side = "base" | "ours" | "theirs";
type ChangeKind = "added" | "changed" | "deleted";

interface Column { id?: string; name: string; type: string; key: boolean; required: boolean; default: string; indexed: boolean; choices?: string[];
  description?: string; unit?: string; hidden?: boolean }
interface Link { columns: string[]; table: string; others: string[] }
type ByPosition = Record<number, string | undefined>;
/** The row that a cell was seen to refer to, and what that had in the column referred to. */
interface Reference { table: string; key: string; sighting: string; title: string; column: string; value: Cell }
type References = Record<number, Reference | undefined>;
interface Row {
  key: string; place: string; seen: string; sighting: string; name: string; cells: Cell[];
  clipped?: ByPosition; changed?: number[]; new?: boolean; frozen?: boolean; doubts?: Check[]; title?: string; titles?: ByPosition; references?: References;
  /** The page sets this on a row that keeps its place after it was deleted from elsewhere. */
  gone?: boolean;
  /** Names a row that has no key yet, among the edits that the program keeps. */
  tag?: string;
  /** What stood in this place when the typing came to it, if it has been read again since. Edits are meant for that row. */
  former?: Aim;
  /** Is made anew whenever this tab adds the row, and has what it last saved. */
  life?: { aim: Aim };
}
/** The row that an edit is meant for. */
interface Aim { sighting: string; title?: string }
interface Filter { column: string; op: string; value: string; any_case?: boolean }
interface Search { text: string; filters: Filter[]; sort: string; descending: boolean }
interface Spot { from?: string; back?: boolean; skip?: number }
interface RowsPage {
  description?: string; label?: string[];
  columns: Column[]; parents: Link[]; children: Link[]; rows: Row[];
  resume: string | null; searched: number; total: number; position: number; jump: boolean;
  shortcuts: { column: string; value: string; title: string; rows: number }[] | null; more_shortcuts: boolean; filled: ByPosition; references: References;
}
interface Section { link: Link; page: RowsPage; beneath: Section[] }
interface EditOutcome { problem: { error: string; kind?: string; columns?: string[] } | null; row: Row | null; before: Cell[] | null; referred?: References }
interface RowRef { table: string; key: string }

interface Summary { table: string; change: ChangeKind; schema: string[] | null; added: number; changed: number; deleted: number; cells: number }
interface DiffRef { commit?: string; since?: string }
interface DiffSummary { tables: Summary[] | null; views: { view: string; change: ChangeKind }[] | null }
interface RowChange { old: Cell[] | null; new: Cell[] | null; changed: number[] | null; titles: Record<number, string> }
interface TableChanges { table: string; columns: Column[]; rows: RowChange[]; more: boolean }

interface DroppedColumn { table: string; column: string; values: number; more: boolean }
interface Fates { table: string; columns: Column[]; added: number; deleted: number; coming: Cell[][] | null; going: Cell[][] | null }
interface Losing extends DiffSummary { dropped_columns: DroppedColumn[]; fates?: Fates[]; gone?: number }

interface Effects extends Losing {
  tables: Summary[]; views: { view: string; change: ChangeKind }[];
  clashes_before: number; clashes_after: number; frozen: number; preview: TableChanges[] | null; seen: string;
}

interface Entry { commit: string; parents: string[] | null; author: string; unproved?: boolean; date: string; message: string }
interface SpineEntry extends Entry { brought: number; authors: number; merged: Entry[] | null }
interface CellEvent extends Entry { kind: ChangeKind; value: Cell; clipped: boolean; standing: "" | "waits" | "turned-down" | "withdrawn" }
interface News { id: string; kind: "decided" | "accepted" | "rejected" | "reopened" | "departed" | "unknown"; commit: Entry; count: number; notes: string[] | null; why?: string }

type Safety = "merging" | "uncommitted" | "laptop-only" | "rows-saved" | "on-carrier" | "unknown" | "in-review" | "saved";
type SyncStage = "" | "saving" | "merging" | "downloading" | "helping" | "sending";
interface EraseRequest { table: string; key: string; earlier: string; shared: string }
interface ErasePlan {
  values: number; files: string[]; only_hidden: number; plain: string[]; was_plain: string[]; earlier_rows: number; shared: number; sharers: string[]; unsearched: string[];
  confirmers: string[]; digest: string;
}
interface ErasureChange { shared: boolean; destroyed: boolean; why?: string }
interface Erasure { id: string; table: string; row: string; message: string; time?: string; by: string; final: boolean; values: number; files: number; later: number }
interface Erasures {
  requests: Erasure[]; hosts: { name: string; region?: string; left: string[] }[]; laptops: { email: string; key: string; revoked: boolean }[]; names_proved: boolean;
}
interface Status extends DiffSummary {
  branch: string; head: string; clean: boolean; upstream: string; ahead: number; behind: number; unsaved: number;
  emptied?: boolean; doubted?: boolean; unsaved_links?: string[];
  shared: boolean; merging: string[]; conflicts: number; reviews: string[]; rescued?: string[]; rewound: boolean; unshared_tags: string[] | null; queued: number; held_rows: number;
  home: string; on_carrier: number; to_carry: number; carriers: string[]; waits_on?: string; would_be_held?: string[]; doubts?: Doubt[]; passed_over?: Record<string, string[]>;
  unsent_files: number; unsent_bytes: number; files_on_carrier: number; warnings?: { commit: string; text: string }[];
  standby?: { remote: string; url: string; seen_at?: string; copied_at?: string; behind: number; trouble?: string };
}
interface PageStatus {
  folder: string; name: string; version: string; status: Status; safety: Safety; elsewhere: string[]; only_carries: boolean; sync: SyncStage;
  drafts: string; has_readers: boolean; step: number; held_rows: number; unmerged: boolean; host_version: string;
  tables: { name: string; rows: number; files: boolean }[]; views: string[]; rules: Rules; news: News[];
  named: boolean; author: string; user_name: string; user_email: string; places: Place[]; main_place: string; sync_place: string; watching: boolean;
  by_itself: boolean; watch_problem: string; reasons: string;
  start?: { surveys: Survey[]; copying: string; problem: string };
}
interface Place { name: string; url: string; endpoint: string; home: boolean; carrier: boolean; standby: boolean; reached: boolean; has_key: boolean; encrypted: boolean }
interface LinkedFile { path: string; is_part: boolean; is_edited: boolean; may_have_edits: boolean; troubles: string[] }
interface HostAddress { remote: string; endpoint: string; keyID: string; secret: string }
interface RowCounts { added: number; changed: number; deleted: number }
interface Survey { name: string; folder: string }
interface Invited { title: string; name: string; url: string }
/** What a FILE cell holds. */
interface Attached { name: string; size: number; sha256: string }
interface Task { label: string; unit: string; done: number; total: number; left: number }
interface SyncResult {
  outcome: "landed" | "nothing-to-save" | "queued" | "in-review" | "rows-saved" | "on-standby"; home: boolean; carried: number; rows: RowCounts;
  copies?: number; one_copy?: string; home_down?: string;
  held: number; waits_whole: boolean; rest_landed: boolean; behind: string; files_sent?: number; files_left?: string; links?: string[];
}
interface HeldRow extends RowChange {
  table: string; kind: ChangeKind | ""; definition: string; edited: boolean; key: string | null; name: string;
  author: string; own: boolean; reason: string; branch: string; since: string;
}
interface HeldRows { rows: HeldRow[]; columns: Record<string, Column[]>; more: boolean }
interface MergeResult { outcome: string; conflicts: number }

interface Review extends Losing {
  branch: string; head: string; author: string; time: string; commits: number; why: string[]; held_by_rule: boolean; rescued: boolean; revoked: boolean; fork: boolean; after?: string[]; added: number; changed: number; deleted: number;
  holds: { authors: string[] }[]; reviewed: boolean; authors: string[] | null;
}
interface Rejection { branch: string; head: string; why: string; what?: string[]; commit: Entry }
interface Member {
  name: string; email: string; role: "curator" | "member"; state: "invited" | "active" | "revoked" | "unlisted";
  last_sync: string | null; version: string; held_rows: number; invitations?: number; regions?: string[] | null;
  laptops: { key: string; state: "admitted" | "revoked" | "asks"; since?: string }[];
}
interface MemberChange { shared: boolean }
interface Locks { whole: boolean; columns: string[] | null; may_freeze: boolean }
interface Check { name: string; rows: string; why: string; problem?: string }
interface Doubt { check: Check; table: string; rows: number; first: string[] }
interface Rules { values: Record<string, string>; locks: Record<string, Locks | undefined>; checks: Check[]; only_views: boolean; may_review: boolean }
interface ClashFilter { parts?: { id: string; seen: string }[]; facets?: Record<string, string>; text?: string }
interface Clash {
  id: string; seen: string; row: string; source: string; table: string; column: string; kind: string; about: string; revised: boolean; overtaken: boolean; row_clashes: number;
  key: { column: string; value: string }[]; title: string; lines: { column: string; type: string; sides: Cell[]; absent?: boolean[] }[];
  absent: boolean[]; our_author: string; their_author: string; settable: boolean; parent: Link | null; sum: Cell; why_no_sum: string;
  tangle: TangledTable[][] | null; no_one_base: boolean; from_file: boolean; in_doubt: boolean; included: boolean; turned_down: boolean; row_id: string | null; frozen: boolean; unopposed: boolean;
}
interface TangledTable { table: string; rows: Clash["key"][]; more: number }
interface ClashesPage {
  clashes: Clash[]; total: number; matching: number; in_bulk: number; addable: boolean; facets: Record<string, Record<string, number>>;
  kinds: Record<string, string>; take_back: number; version: string;
}
interface Choice { take: Side | "both" | "add" | "value"; value?: Cell; named?: string }
interface RevertStep { commit: string; parent?: number; tables: string[] }
/** Why a clash can't take an answer, and the ways on. */
interface RefusedAnswer { table: string; key: unknown; column?: string; source: string; message: string; why?: string; take?: Side; redo?: boolean; alone?: string; reverts?: RevertStep[]; on?: string }
interface Refusals { refused: RefusedAnswer[]; refused_count: number }
interface Settlement extends Effects, Refusals {
  in_doubt: string[] | null; settled: number; not_added: { reason: string; conflicts: number }[] | null; overruled: { table: string; key: unknown; how: string }[] | null; overruled_count: number;
}
interface Decision extends Clash { by: Entry; take: string; result: Cell; mine: "" | Side; kept: boolean[]; fate: "" | "deleted" | "revived" }

interface Imported {
  rejected?: number; rejected_rows?: string[];
  table: string; rows: number; added: number; changed: number; deleted: number; conflicts: number;
  created_columns?: string[]; notes?: string[]; kept?: number; kept_rows?: string[]; like: string; preview: TableChanges[] | null; seen: string;
}
interface ImportChoice { text: string; answer: { base?: string; same_as?: string; removed?: string; respelled?: string; private?: string; verbatim?: boolean }; overwrites?: number; losses?: string[] }
interface Question { kind: string; why: string; rows?: string[]; choices: ImportChoice[] }
interface SQLResult extends Refusals { columns: Column[] | null; rows: Cell[][]; more: boolean; results: number; effects: Effects | null; note?: string }

/** Each call's input and result. */
interface Calls {
  status: [{}, PageStatus];
  activity: [{}, { tasks: Task[]; sync: SyncStage }];
  setup: [{ how: string; folder: string; invitation: string; remote: string; endpoint: string; seed: string; from: string }, {}];
  "stop-setup": [{}, {}];
  invitation: [{ invitation: string }, Invited];
  accept: [{ invitation: string }, {}];
  stop: [{}, {}];
  quit: [{}, {}];
  "await-end": [{}, {}];
  "laptop-key": [{}, string];
  sign: [{ name: string; email: string }, {}];
  connect: [HostAddress & { encrypt: boolean }, {}];
  "add-place": [HostAddress & { name: string; makeFolder?: boolean }, {}];
  "forget-place": [{ name: string }, {}];
  "name-home": [{ name: string }, {}];
  pull: [{ name: string; branch?: string }, MergeResult];
  rows: [{ table: string; limit: number } & Partial<Search> & Spot, RowsPage];
  "count-found": [{ table: string; patient: boolean } & Search, number];
  "found-query": [{ table: string } & Search, string];
  beneath: [{ table: string }, Section[]];
  "whole-rows": [{ table: string; left: number; right: number } & Search & Spot, { key: string; cells: Cell[] }[]];
  "parent-key": [{ table: string; column: string; text: string }, string];
  "take-in": [{ keep: Record<string, Edit>; forget: string[] }, {}];
  drafts: [{ keep: Record<string, Edit>; forget: string[]; known: string[] }, { names: string[]; unknown: Record<string, Edit> }];
  row: [RowRef, Row];
  past: [RowRef & { column: string }, CellEvent[]];
  named: [{ table: string; text: string }, Row | null];
  reread: [{ table: string; keys: string[]; columns?: Column[] }, (Row | null)[]];
  update: [{ table: string; exact: boolean; columns: Column[]; rows: { key?: string; remove?: string; anyway?: boolean; sighting?: string; cells?: { column: string; was?: Cell; value: Cell; pasted?: boolean; parent?: Reference }[] }[] }, EditOutcome[]];
  columns: [{ table: string; columns: Column[] }, Column[]];
  known: [{ table: string; rows: { key: string; sighting: string }[] }, boolean[]];
  delete: [RowRef & { row: string; seen?: string }, Effects];
  sql: [{ sql: string; seen?: string }, SQLResult];
  commit: [{ message: string; seen: string }, { commit: string; would_be_held?: string[] }];
  discard: [{ table: string; seen: string }, {}];
  sync: [{ place: string; keepEdits: boolean; sendPlain: boolean }, SyncResult];
  "fetch-file": [Attached, { picture: boolean }];
  "files-here": [{ files: Attached[] }, number];
  "note-reason": [{ id: string; why: string }, {}];
  "stop-sync": [{}, {}];
  "sync-step": [{ after: number }, {}];
  recover: [{ place: string }, { lost: number; damage: string[] }];
  held: [{ table: string }, HeldRows];
  "sql-count": [{ sql: string }, number];
  "sql-whole": [{ sql: string }, SQLResult];
  standings: [{ from?: string; commits: string[] }, CellEvent["standing"][]];
  "ways-back": [{ commit: string }, { on_branch: boolean; private: Entry[] }];
  "take-back": [{ commits: number; seen: string }, { reopened: boolean }];
  unsettle: [{ seen: string }, {}];
  history: [{ from: string; find?: string }, { commits: SpineEntry[]; names: Record<string, string>; newer: boolean }];
  commits: [{ from: string; skip: number }, { commits: Entry[]; more: boolean }];
  export: [{ table?: string; query?: string; all?: boolean; files: boolean; plain: boolean; reveal: boolean; name: string }, { rows: number; tables?: number; files?: number; name: string; notes?: string[]; address: string }];
  links: [{}, LinkedFile[]];
  link: [{ path: string; only?: string; point?: string; without?: string[]; reloaded?: boolean; discard?: boolean }, string[]];
  unlink: [{ path: string; anyway: boolean }, {}];
  "commit-links": [{}, {}];
  merged: [{ commit: string }, Entry[]];
  diff: [DiffRef, DiffSummary];
  "diff-rows": [DiffRef & { table: string; deleted: boolean; skip: number }, TableChanges];
  revert: [RevertStep, MergeResult & { would_be_held: string[] | null }];
  waiting: [{ fetch: boolean }, Review[]];
  review: [{ heads: Record<string, string>; accept: boolean }, MergeResult & { opened: boolean }];
  reject: [{ branch: string; head: string; why: string }, Rejection[]];
  "mark-read": [{ ids: string[] }, {}];
  rejections: [object, Rejection[] | null];
  members: [{}, { members: Member[]; needs_key: boolean; regions: string[] }];
  invite: [{ name?: string; email?: string; listName?: string; list?: string; keyID: string; secret: string; noKey: boolean; region: string }, MemberChange & { people: number; file_name: string; address: string }];
  revoke: [{ email: string; key: string }, MemberChange];
  "revoke-list": [{ listName: string; list: string }, MemberChange];
  "plan-erasure": [EraseRequest, ErasePlan];
  erase: [EraseRequest & { seen: string; message: string }, ErasureChange];
  erasures: [{}, Erasures];
  "decide-erasure": [{ id: string; confirm: boolean }, ErasureChange];
  vouch: [{ email: string; key: string }, MemberChange & { code: string }];
  admit: [{ email: string; key: string }, MemberChange];
  "end-warnings": [{ here: boolean }, MemberChange];
  watch: [{ on: boolean }, {}];
  describe: [{ table: string; changes: Record<string, { text?: string; unit?: string; label?: string[]; hide?: string[] }> }, object];
  "set-rules": [{ values: Record<string, string>; seen: Record<string, string> }, object];
  clashes: [{ filter: ClashFilter; skip: number }, ClashesPage];
  "added-twice": [{ filter: ClashFilter }, number];
  settle: [Choice & { filter: ClashFilter; seen?: string }, Settlement];
  "keep-both": [{ filter: ClashFilter; key: Cell[]; seen?: string }, Effects];
  abort: [{ seen: string }, {}];
  decisions: [{ mine: boolean; skip: number }, { decisions: Decision[]; more: boolean }];
}

/** A cell as the grid has it. title is that of the row that it refers to. adds means that its value is an addition on its way, such as +3. */
interface ShownCell { value: Cell; title?: string; parent?: Reference; clipped: boolean; adds?: boolean }
/**
 * A value for one cell. It replaces was, or if that is left out, what the row holds when the edit's turn comes.
 * picked means that it came along with a parent that was picked in another cell. correction is what has been typed for it in the list of refused edits.
 */
interface EditedCell { position: number; value: Cell; was?: Cell; title?: string; parent?: Reference; picked?: boolean; pasted?: boolean; correction?: Cell; amends?: Cell; from?: Source }
/** The cell of the row above that a new row's cell gets its value from, once that row is saved. There is no row if none was selected. */
interface Source { table: string; row: Row | undefined; position: number; column: string }
/** A change to one row, which is saved whole or not at all. */
interface Edit {
  table: string; columns: Column[]; kind: "set" | "add" | "remove"; cells: EditedCell[];
  /** There is none if the typing had no cell to go to. One that isn't in the table has an empty key. */
  row: Row | undefined;
  /** What a row to remove must still be. */
  seen?: string;
  /** It is null once the person has been told that another row may have the key. */
  aim?: Aim | null;
  /** Why it was refused, the columns that this is about, and whether a cell was changed from elsewhere. */
  problem: string; wrong?: string[]; stale?: boolean;
  /** Whether it was refused because the person's own value waits for review there, and whether they have agreed to that. */
  disputed?: boolean; anyway?: boolean;
  /** Whether its values came from the table, so that none stands for another. */
  exact?: boolean;
  /** An entry in the list of refused edits may stand for a block of them. Each of those is refusedWith that entry. */
  block?: Edit[]; refusedWith?: Edit;
  /** What it did, once it is saved. */
  saved?: { before: Cell[]; referred?: References; after: Cell[]; seen: string; key?: string; aim?: Aim; life?: Row["life"] };
  /** An undo has this, which completes it when its turn comes, and reports whether there is anything to save. */
  fill?: () => boolean;
  /** The refused edits that it took off the list of those, or put there. */
  toggled?: Edit[];
}
interface RowEdit extends Edit { row: Row }

/** What fills the main part of the window. refresh is called at the start, and whenever the database has changed. */
interface View { element: HTMLElement; refresh?: () => unknown }
/** signal is aborted when the person goes elsewhere. */
type ViewMaker = (params: URLSearchParams, signal: AbortSignal) => View;
type Child = Node | string | false | null | undefined | Child[];
