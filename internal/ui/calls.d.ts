// What the server's calls take and return. The Go types of the same names say what the fields mean.

/** A value as a file would hold it, or null for NULL. */
type Cell = string | null;
type Side = "base" | "ours" | "theirs";
type ChangeKind = "added" | "changed" | "deleted";

interface Column { name: string; type: string; key: boolean; required: boolean; default: string }
interface Link { columns: string[]; table: string; others: string[] }
interface Row {
  key: string; place: string; seen: string; cells: Cell[];
  clipped?: number[]; changed?: number[]; new?: boolean; title?: string; titles?: Record<number, string>;
}
interface Filter { column: string; op: string; value: string }
interface Search { text: string; filters: Filter[]; sort: string; descending: boolean }
interface Spot { from?: string; back?: boolean; skip?: number }
interface RowsPage {
  columns: Column[]; parents: Link[]; children: Link[]; rows: Row[];
  resume: string | null; searched: number; total: number; position: number; jump: boolean;
  shortcuts: { column: string; value: string; title: string; rows: number }[] | null;
}
interface RowRef { table: string; key: string }

interface Summary { table: string; change: ChangeKind; schema: string[] | null; added: number; changed: number; deleted: number; cells: number }
interface DiffRef { commit?: string; since?: string }
interface DiffSummary { tables: Summary[] | null; views: { view: string; change: ChangeKind }[] | null }
interface RowChange { old: Cell[] | null; new: Cell[] | null; changed: number[] | null; titles: Record<number, string> }
interface TableChanges { table: string; columns: Column[]; rows: RowChange[]; more: boolean }

interface Entry { commit: string; parents: string[] | null; author: string; date: string; message: string }
interface SpineEntry extends Entry { brought: number; authors: number; merged: Entry[] | null }
interface CellEvent extends Entry { kind: ChangeKind; value: Cell; clipped: boolean }

type Safety = "merging" | "uncommitted" | "laptop-only" | "unknown" | "in-review" | "saved";
type SyncStage = "" | "saving" | "downloading" | "helping";
interface Status extends DiffSummary {
  branch: string; head: string; clean: boolean; upstream: string; ahead: number; behind: number; unsaved: number;
  shared: boolean; merging: string[]; conflicts: number; reviews: string[];
}
interface PageStatus {
  folder: string; name: string; version: string; status: Status; safety: Safety; elsewhere: string[]; sync: SyncStage;
  tables: { name: string; rows: number }[]; views: string[];
  author: string; user_name: string; user_email: string; remote: string; endpoint: string; reached: boolean;
}
interface Task { label: string; unit: string; done: number; total: number }
interface SyncResult { outcome: "landed" | "nothing-to-save" | "in-review"; conflicts: number; decided: number; behind: string }
interface MergeResult { outcome: string; conflicts: number; notes?: string[] | null }

interface Review { branch: string; head: string; author: string; time: string; commits: number }
interface ClashFilter { id?: string; facets?: Record<string, string>; text?: string }
interface Clash {
  id: string; seen: string; source: string; table: string; column: string; kind: string;
  key: { column: string; value: string }[]; title: string; lines: { column: string; type: string; sides: Cell[] }[];
  absent: boolean[]; our_author: string; their_author: string; settable: boolean;
}
interface ClashesPage { clashes: Clash[]; total: number; matching: number; facets: Record<string, Record<string, number>> }
interface Choice { take: Side | "value"; value?: Cell }
interface Settlement { settled: number; remaining: number; seen: string; preview: TableChanges[] | null }
interface Decision extends Clash { by: Entry; take: string; result: Cell; mine: "" | Side }

interface Imported {
  table: string; rows: number; added: number; changed: number; deleted: number; conflicts: number;
  created_columns?: string[]; notes?: string[]; preview: TableChanges[] | null;
}
interface SQLResult { columns: Column[] | null; rows: Cell[][]; more: boolean; unsaved: boolean; changed: number }

/** Each call's input and result. */
interface Calls {
  status: [{}, PageStatus];
  activity: [{}, { tasks: Task[]; sync: SyncStage }];
  setup: [{ how: string; folder: string; remote: string; endpoint: string; seed: string }, {}];
  sign: [{ name: string; email: string }, {}];
  connect: [{ remote: string; endpoint: string }, {}];
  rows: [{ table: string; limit: number } & Partial<Search> & Spot, RowsPage];
  row: [RowRef, Row];
  past: [RowRef & { column: string }, CellEvent[]];
  insert: [{ table: string; cells: Record<string, Cell> }, Row];
  update: [RowRef & { column: string; was: Cell; value: Cell }, Row];
  delete: [RowRef & { seen: string; trial: boolean }, Summary[]];
  sql: [{ sql: string; write: boolean }, SQLResult];
  commit: [{ message: string }, { commit: string }];
  discard: [{ table: string; seen: string }, {}];
  sync: [{}, SyncResult];
  "stop-sync": [{}, {}];
  history: [{ from: string }, { commits: SpineEntry[]; names: Record<string, string> }];
  merged: [{ commit: string }, Entry[]];
  diff: [DiffRef, DiffSummary];
  "diff-rows": [DiffRef & { table: string; deleted: boolean; skip: number }, TableChanges];
  revert: [{ commit: string }, MergeResult];
  waiting: [{ fetch: boolean }, Review[]];
  review: [{ branches: string[] }, MergeResult];
  clashes: [{ filter: ClashFilter; skip: number }, ClashesPage];
  settle: [Choice & { filter: ClashFilter; seen?: string; trial?: boolean }, Settlement];
  abort: [{}, {}];
  decisions: [{ mine: boolean; skip: number }, { decisions: Decision[]; more: boolean }];
}

/** What fills the main part of the window. refresh is called at the start, and whenever the database has changed. */
interface View { element: HTMLElement; refresh?: () => unknown }
/** signal is aborted when the person goes elsewhere. */
type ViewMaker = (params: URLSearchParams, signal: AbortSignal) => View;
type Child = Node | string | false | null | undefined | Child[];
