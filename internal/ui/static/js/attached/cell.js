// Shows a FILE cell: a thumbnail if its picture is on this laptop, its name and its size. Drawing a cell asks no host.
import { fill, h } from "../dom.js";
import { visible } from "../format.js";
import { icon } from "../icons.js";

/** Thumbnails are drawn this many pixels high, and so many are remembered. A larger file gets none. */
const [height, mostKept, largest] = [56, 1000, 50e6];

/**
 * @param {Cell} cell
 * @returns {Attached | undefined}
 */
export function fileOf(cell) {
  try {
    const { name, size, sha256 } = JSON.parse(cell ?? "");
    return typeof name === "string" && Number.isSafeInteger(size) && /^[\da-f]{64}$/.test(sha256) ? { name, size, sha256 } : undefined;
  } catch {
    return undefined;
  }
}

/** @param {number} bytes */
export const sizeText = (bytes) => (bytes < 1e6 ? `${Math.ceil(bytes / 1e3)} KB` : `${(bytes / 1e6).toFixed(1)} MB`);

/** @param {Attached} file */
export const pictureAddress = ({ sha256, size }) => `picture/${sha256}/${size}`;

/** @type {Map<string, Promise<ImageBitmap | undefined>>} By hash. One that is missing is not remembered. */
const thumbnails = new Map();
/** Pictures are read one at a time, which leaves the browser's connections to the page's calls. */
let queue = Promise.resolve();
/** @type {WeakMap<Element, Attached>} */
const shown = new WeakMap();

/** @param {Attached} file */
async function readThumbnail(file) {
  const response = await fetch(pictureAddress(file));
  return response.ok ? createImageBitmap(await response.blob(), { resizeHeight: height, resizeQuality: "medium" }) : undefined;
}

/** @param {Attached} file */
function thumbnailOf(file) {
  const known = thumbnails.get(file.sha256);
  if (known) return known;
  const reading = queue.then(() => readThumbnail(file)).catch(() => undefined); // the cell keeps its plain sign
  queue = reading.then((bitmap) => void (bitmap || thumbnails.delete(file.sha256)));
  if (thumbnails.size >= mostKept) thumbnails.delete([...thumbnails.keys()][0]);
  thumbnails.set(file.sha256, reading);
  return reading;
}

/** @param {Element} holder */
async function drawThumbnail(holder) {
  const file = shown.get(holder);
  const bitmap = file && file.size <= largest && await thumbnailOf(file);
  if (!bitmap) return;
  const canvas = h("canvas", { width: Math.min(bitmap.width, 2 * height), height });
  canvas.getContext("2d")?.drawImage(bitmap, (canvas.width - bitmap.width) / 2, 0);
  fill(holder, canvas);
}

/** @type {IntersectionObserver | undefined} It is made when first needed, so that this file loads outside a browser too. */
let inSight;

/** @param {Element} holder */
function drawInSight(holder) {
  inSight ??= new IntersectionObserver((entries, observer) => {
    for (const { target, isIntersecting } of entries) {
      if (isIntersecting || !target.isConnected) observer.unobserve(target);
      if (isIntersecting) drawThumbnail(target);
    }
  });
  inSight.observe(holder);
}

/** @param {Attached} file has just been fetched */
export function redrawThumbnails(file) {
  for (const holder of document.querySelectorAll(".thumbnail")) {
    if (shown.get(holder)?.sha256 === file.sha256) drawInSight(holder);
  }
}

/** @param {Attached} file */
export function showFile(file) {
  const holder = h("span", "thumbnail", icon("file"));
  shown.set(holder, file);
  drawInSight(holder);
  return h("span", "attached", holder, h("span", {}, visible(file.name)), h("small", {}, sizeText(file.size)));
}
