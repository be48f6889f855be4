// Positions the tiles of a layout, in pixels. It has no I/O.

/** @import { Layout } from './layout.js' */

/** @typedef {{x: number, y: number, width: number, height: number}} Rectangle */

const GAP = 6;
const PAGING_HEIGHT = 40;
const CAMERA_ASPECT_RATIO = 16 / 9;
const MAX_THUMBNAIL_WIDTH = 220;
/**
 * The share of the stage beside or below the main tiles, by what it holds. A landscape share of 0.22 leaves
 * a 16:9 screen the whole height of the stage in a window of 1366x650, which is 70% of that window's area.
 */
const SIDE_SHARES = {
  landscape: { thumbnails: 0.22, featured: 0.22, enlarged: 0.42 },
  portrait: { thumbnails: 0.22, featured: 0.45, enlarged: 0.62 },
};
/** Of the side area, if it has thumbnails too. */
const MAX_FEATURED_SHARE = 0.72;

/**
 * @param {Layout} layout
 * @param {{width: number, height: number}} stage
 * @param {boolean} isSideEnlarged
 * @returns {{tiles: Rectangle[], paging: Rectangle}} The tiles are in the order main, side, others.
 */
export function arrangeTiles({ mode, main, side, others, pageCount }, { width, height }, isSideEnlarged) {
  const stage = { x: 0, y: 0, width, height };
  const isPortrait = height > width;
  const fillArea = (/** @type {Rectangle} */ area) => arrangeGrid(main.length, area, main.length === 1 ? area.width / area.height : CAMERA_ASPECT_RATIO);
  if (side.length + others.length === 0) return { tiles: fillArea(stage), paging: stage };
  const featuredContent = isSideEnlarged ? 'enlarged' : 'featured';
  const otherContent = mode === 'gallery' ? 'enlarged' : 'thumbnails';
  const [mainArea, sideArea] = main.length === 0 ? [stage, stage] : splitStage(stage, isPortrait, side.length > 0 ? featuredContent : otherContent);
  const [tileArea, paging] = splitVertically(sideArea, sideArea.height - (pageCount > 1 ? PAGING_HEIGHT : 0));
  const featuredHeight = Math.min(side.length * (tileArea.width / CAMERA_ASPECT_RATIO + GAP), tileArea.height * (others.length > 0 ? MAX_FEATURED_SHARE : 1));
  const [featuredArea, otherArea] = splitVertically(tileArea, others.length > 0 ? featuredHeight : tileArea.height);
  const [, paddedArea] = splitVertically(otherArea, GAP);
  // Square tiles fill a phone's gallery, and suit cameras of both orientations.
  const otherTiles = arrangeGrid(others.length, paddedArea, isPortrait && main.length === 0 ? 1 : CAMERA_ASPECT_RATIO);
  return { tiles: [...fillArea(mainArea), ...arrangeGrid(side.length, featuredArea, CAMERA_ASPECT_RATIO), ...otherTiles], paging };
}

/**
 * @param {Rectangle} stage
 * @param {boolean} isPortrait
 * @param {keyof typeof SIDE_SHARES.landscape} content
 * @returns {Rectangle[]} The main area and the side area.
 */
function splitStage(stage, isPortrait, content) {
  if (isPortrait) return splitVertically(stage, stage.height * (1 - SIDE_SHARES.portrait[content]), GAP);
  const width = Math.min(stage.width * SIDE_SHARES.landscape[content], content === 'thumbnails' ? MAX_THUMBNAIL_WIDTH : Infinity);
  return [{ ...stage, width: stage.width - width - GAP }, { ...stage, x: stage.width - width, width }];
}

/**
 * @param {Rectangle} area
 * @param {number} topHeight
 * @param {number} [gap]
 */
function splitVertically(area, topHeight, gap = 0) {
  return [{ ...area, height: topHeight }, { ...area, y: area.y + topHeight + gap, height: area.height - topHeight - gap }];
}

/**
 * @param {number} tileCount
 * @param {Rectangle} area
 * @param {number} aspectRatio
 * @returns {Rectangle[]} The largest equal tiles that fit, in centered rows.
 */
function arrangeGrid(tileCount, area, aspectRatio) {
  const indexes = [...Array(tileCount).keys()];
  const widths = indexes.map((index) => Math.min((area.width + GAP) / (index + 1) - GAP, ((area.height + GAP) / Math.ceil(tileCount / (index + 1)) - GAP) * aspectRatio));
  const width = Math.max(...widths);
  const [height, columnCount] = [width / aspectRatio, widths.indexOf(width) + 1];
  const top = area.y + (area.height + GAP - Math.ceil(tileCount / columnCount) * (height + GAP)) / 2;
  return indexes.map((index) => {
    const rowIndex = Math.floor(index / columnCount);
    const left = area.x + (area.width + GAP - Math.min(columnCount, tileCount - rowIndex * columnCount) * (width + GAP)) / 2;
    return { x: left + (index % columnCount) * (width + GAP), y: top + rowIndex * (height + GAP), width, height };
  });
}
